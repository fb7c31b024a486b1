# A check required a log that a snapshot had replaced

**Found by** the simulator: seed 91001183 of commit acf5aa83 failed `SurvivingWriteIsKept`.

**Cause.** A follower began a snapshot while both peers reported every store. Their two disks were lost 61 ms later, and within the next 0.3 ms the snapshot replaced the follower's log.
The check required that log's writes, because it had read the disks at the moment of the loss.

**Fix.** The check was wrong: any deletion of a redundant copy can coincide with the loss of both others. It already excused a deletion that was granted before the loss. It now
also excuses a log that an earlier snapshot replaces within one second. Whatever that disk holds afterwards is still required.

**Cost.** None; the product is unchanged.
