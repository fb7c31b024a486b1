# A player's restore undid half of a concurrent purchase

**Found by** an independent model tester of the backup.

**Symptom.** A `TXN` took gold and created a key while the restore ran. The command exited with 0, and the player had the gold and the sword.

**Cause.** The command listed the keys once, before it read their versions, so no guard covered the new key.

**Fix.** It lists the keys again after the versions, and once more before its write, and fails on a new one. A write after that either changes a guarded key, or is kept whole, as if it followed the restore.
A `SCAN` step in the `TXN` was rejected: it is no guard, and no pattern selects a tag.

**Cost.** Two more scans of the tag.

**Test.** `PlayerRestoreSafetyTest.restoreFailsIfAPurchaseCreatesAKeyAfterTheListing`.
