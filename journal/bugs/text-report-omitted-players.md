# The text report of a player's restore omitted players of a trade

**Found by** an independent model tester of the operator's tools.

**Symptom.** Without `--json`, a later trade of eight players with UUID tags listed four of the seven others.

**Cause.** Each line was cut at 400 characters, also inside `otherKeys`.

**Fix.** A write's line is shortened only from its `changes` on.

**Test.** `TagRestoreReportTest.textShortensATradesChangesButNotItsOtherKeys`.

**Regression.** Another model tester found that the text for 100 trades of 16 players with keys of 1,000 bytes was unfinished after 40 s, while `--json` took 1.9 s. Lines arrive one character at a time, and each character caused a search of the whole prefix for `changes`. `TruncatingWriter` searches only the new characters, and stores the index. Test: `TagRestoreReportTest.textListsMegabytesOfOtherKeys`, which has no time limit of its own; its input is too large for a quadratic search to finish.
