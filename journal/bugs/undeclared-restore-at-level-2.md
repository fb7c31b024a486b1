# An undeclared restore at format level 2 reused key versions

**Found by** independent model testers, as the remainder of [undeclared-restore.md](undeclared-restore.md).

**Cause.** Level 2 has no restart skips, because the previous release cannot read them, and the restored files equal those of a stopped cluster.

**Fix.** A router that has kept running knows a later term than all three disks and the metadata, which proves the restore. The coordinator then starts the forced recovery
that `cluster restore` would (`RestoreDetector`). It does so only if it could appoint a primary from those three disks anyway, so the recovery gives up no write.

**Cost.** At level 2, a group whose members have all restarted gets no primary in the first 5.5 s after a coordinator's election.

**What cannot be fixed.** If no router of this release has kept running, every input equals that after a power loss during an upgrade. The only skip that the previous release reads is a forced
recovery. Running one after every power loss would end the moves, need every member, and lift the commit floor without an operator. A group that starts without its third disk is not recovered for the same reason.

**Tests.** `FormatLevel2RestoreTest.undeclaredRestoreReusesNoKeyVersion`. Its variant with restarted routers is expected to fail.

**Later.** `RestoreDetector` went with the other repairs of undeclared restores. Level 2 only allowed a rollback to commit 48bf49c7, and release 0.2.0 reads level 3. An election
therefore now raises level 2 to 3 before it appoints a primary, and the handshake refuses a process without level 3. Both variants of the test pass, and the wait of 5.5 s is not needed.
