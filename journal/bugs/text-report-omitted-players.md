# The text report of a player's restore omitted players of a trade

**Found by** an independent model tester of the operator's tools.

**Symptom.** Without `--json`, a later trade of eight players with UUID tags listed four of the seven others.

**Cause.** Each line was cut at 400 characters, also inside `otherKeys`.

**Fix.** A write's line is shortened only from its `changes` on.

**Test.** `TagRestoreReportTest.textShortensATradesChangesButNotItsOtherKeys`.
