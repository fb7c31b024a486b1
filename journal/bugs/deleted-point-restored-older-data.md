# With one restore point deleted, a restore returned older data

**Found by** an independent model tester of the operator's tools.

**Symptom.** `backup restore` used the point before the deleted one, and `changes` omitted the last writes. Both exited with 0, while `backup verify` reported the deletion.

**Cause.** Only the verifier compared the listing with the numbers of the points and with `last-point`.

**Fix.** `MissingPoints` serves all three. Every point is suspect if the newest is missing, as if it were damaged. A gap makes the selected point suspect if the deleted one may have been at or before `--time`. `changes` without `--follow` fails after its last line.

**Test.** `ContinuousBackupCommandTest.deletedPointIsNotReplacedByAnEarlierOne`.
