# A group that lost a disk before its first appointment waited for an operator

**Found by** a model that reviewed `ArchiveRestoreTest`, in 1 of 200 further seeds of `restoreResumesAfterPowerLossesAndALostDisk`. It was shown only in the simulator, and only during a restore from an archive.

**Symptom.** One member lost its disk after the group's first fence. The other two kept running, but the group got no primary, and the restore waited. In that seed, `status` named no command.

**Cause.** By reading: only a term verifies a log, so neither remaining log is complete, and the blank member counts for nothing in an appointment.

**Open.** No fix has been tried. Nothing is lost, and `group resume` starts the group.

**Tests.** `ArchiveRestoreTest.groupStartsAfterADiskIsLostBeforeItsFirstAppointment` is expected to fail. `operatorResumesAGroupThatHasLostADiskBeforeItsFirstAppointment` checks the command.
