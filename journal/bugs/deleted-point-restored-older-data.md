# With one restore point deleted, a restore returned older data

**Found by** an independent model tester of the operator's tools.

**Symptom.** `backup restore` used the point before the deleted one, and `changes` omitted the last writes. Both exited with 0, while `backup verify` reported the deletion.

**Cause.** Only the verifier compared the listing with the numbers of the points and with `last-point`.

**Fix.** `MissingPoints` serves all three. A gap or a missing end makes the selected point suspect if the deleted one may have been at or before `--time`. `changes` without `--follow` fails after its last line.

**Second fix.** Another tester showed that a running backup used the deleted numbers again and overwrote `last-point`, which erased both proofs. The next point now follows the recorded number.

Deleting a point beside a split also changes the feed, but only the `shard` of the parent's last writes, which the manual allows.

**Tests.** `BackupContinuityTest.runningBackupDoesNotReuseTheNumbersOfDeletedPoints` and `ContinuousBackupCommandTest.deletedPointIsNotReplacedByAnEarlierOne`.
