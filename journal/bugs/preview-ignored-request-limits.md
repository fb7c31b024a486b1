# The preview of a player's restore passed where the restore was too large

**Found by** an independent model tester of the operator's tools, from reading the code.

**Symptom.** `backup restore --tag --dry-run` succeeded for 16 MiB of changes. Without `--dry-run`, the command got `TOOLARGE`, and changed nothing.

**Cause.** The preview did not build the `TXN`.

**Fix.** It builds the request after it has printed its report, so it fails at the same limits of bytes, arguments and steps. The limits on the bytes that a write changes or examines depend on its execution, so only the restore meets them.

**Test.** `PlayerRestoreSafetyTest.previewFailsLikeTheRestoreIfTheRequestIsTooLarge`.
