# A player's restore duplicated a traded item, and exited with 0

**Found by** an independent check of the defaults.

**Cause.** The command listed the later trades only after it had undone their side. The manual relied on a `--dry-run` before, which also misses a trade between the two runs.

**Fix.** It refuses, and prints the preview, unless `--accept-trades FIRST-LAST` includes the sequence of every later trade. A range names the trades that the operator has seen, and excludes later ones and those of an earlier `--time`.
A flag would accept those too. A list of IDs would not fit in a command line for a market's account, and a trade within one slot has no transaction ID.

**Test.** `PlayerRestoreSafetyTest.restoreUndoesOneSideOfOnlyTheAcceptedTrades`.
