# A check required a log that a snapshot had replaced

**Found by** the simulator: seed 91001183 of commit acf5aa83 failed `SurvivingWriteIsKept`.

**Cause.** A follower began a snapshot while both peers reported every store. Their two disks were lost 61 ms later, and within the next 0.3 ms the snapshot replaced the follower's log.
The check required that log's writes, because it had read the disks at the moment of the loss.

**Fix.** The check was wrong: any deletion of a redundant copy can coincide with the loss of both others. It already excused a deletion that was granted before the loss. It now
also excuses a log that an earlier snapshot replaces within one second. Whatever that disk holds afterwards is still required.

**Cost.** None; the product is unchanged.

**Correction.** An independent model review found that the first version checked no peer report, and excused every store of that disk. The exception now requires that
both peers' last reports to the follower showed neither a blank disk nor a damaged store. A store that the snapshot does not replace must keep its own sequence. With
this checker, the seed passes at acf5aa83.
