# A restart proves that its disk is current

**Problem.** Every restart was treated as a possible disk rollback. That cost availability and still lost data:

- A stress test of 0.2.0 needed an operator when all members stopped and one stayed dead (4 of 4 groups), when a primary and a follower died and the
  follower returned, and when a new primary restarted within 5.8 s of the loss of a zone.
- Two old disks lost the writes above the commit floor (`UndetectedOldDisksTest`).

No rule on the data directories alone fixes both. A write commits on A and B; A is down, and B returns without it. B, C and the coordinators then
have the state of a run without that write.

| Option | Result |
|---|---|
| Trust a restarted disk, as Raft does | Loses that write |
| Record each commit a third time | Puts the asynchronous follower or ZooKeeper on the write path |
| Exclude a failed primary at the start of the next term | Shortens one window, and helps in neither other case |
| Keep evidence that does not revert with the directory | Chosen; `docs/internals/safety.md` has the rules |

## Who remembers that a log was verified

The modelled design stored the last verified incarnation in the record, and the join grant named the last incarnation on the disk. A process that
was listed and exited before it had stored its grant then broke the chain, so a crash loop needed an operator. Storing all incarnations of the chain
is unsafe: the second restart after a clone would pass.

The record therefore holds only a continuity ID, and the coordinator holds the proof, bound to one entry of the member list. Any change of that
entry voids it by default, which covers clones, merged lists and a rollback to 0.2.0 without a case for each. A replaced member that gets its
position back keeps its ID, which closes `failure-as-a-replacement-begins.md` too.

A prototype took the predecessor from the stored member list, and lost a write beside old metadata
(`ContinuityRecordTest.recordOfASupersededProcessProvesNothing`).

Proofs in the coordinator's memory alone passed that test, but needed an operator whenever the coordinators restarted with the members, which
is what a power loss does. They are now stored with the [metadata epoch](metadata-epoch.md), and a coordinator's own record continues that
epoch. That waits for format level 4: a coordinator of 0.2.0 would leave its record outdated, and a copy from before that rollback would match it.

## The file

| Question | Rejected | Chosen |
|---|---|---|
| Its name | The disk ID: copies of a cluster on one host would lock each other out, or look old | A hash of the data directory's path and the disk ID. An old disk at another path is not detected |
| Torn writes | Two alternating slots: damage to the newer one would yield an outdated record | Two copies with the same content, written in order |
| When to sync | Detecting tmpfs; a parallel sync, after which a torn batch would look like a rollback | Always `msync`, after the log's sync |
| Records of deleted clusters | Deleting each as soon as its directory is absent: that is also the state in the middle of a restore | The newest 128 stay |
| An unusable directory | Running without a record, which nobody would notice before an outage | The process does not start |

One write of the record, in three alternating runs on 4 cores of a busy machine:

| Location | Median | p99 |
|---|---|---|
| tmpfs, 100,000 writes a run | 0.47 to 0.56 µs | 3.3 to 5.6 µs |
| The root volume, 1,500 writes a run | 234 to 418 µs | 2.7 to 11.8 ms |
| For comparison, a 4 KiB write and `fdatasync` there | 263 to 305 µs | 2.9 to 3.0 ms |

A separate code path for tmpfs would thus save half a microsecond for each batch. The effect of a second volume on commit latency was not measured.

## Results

On real processes, a zone with the primary and the elected coordinator was stopped or killed, and the new primary was restarted 0 to 1.5 s after its
appointment. Writes resumed 1.9 to 2.5 s after that restart in 4 of 4 runs; 0.2.0 waited for the zone.

The mutant that ignores a missing entry at a start survived the first tests, because the reported entry alone stops two members without an
exclusion. `oldDiskIsNotAppointedThroughItsExclusion` covers the other case.

## Costs

- A primary that returns on an old disk may have had entries that never committed. If a follower has rebooted too, nothing shows that, and the
  group now waits for `group recover`; 0.2.0 resumed, and lost the write if the follower's disk was old as well.
- Restart skips still follow every appointment without two verified logs, so that tokens stay safe even if a record was restored.

## What stays undetectable

Two old disks whose records are gone too, as after a reboot with tmpfs, have exactly the state of a power loss before the lost writes. A power loss
of all three members must need no operator, so that is a limit, and a second volume is the way around it.

## State files

One flipped bit in a state file made a member blank (`damaged-file-at-a-power-loss.md`). Two copies inside one file would need no further sync, but
would not survive a truncated or lost file, and 0.2.0 could not name the format level of such a directory. Each state file therefore has a second
file from level 4, at the cost of one more sync for each write. Writes of clients do not wait for state files.

## A group's phase and pure admission

Commit 65d570aa gives a group one sealed `GroupPhase`, decides admission without side effects, and admits the disk that is refused after two
rollbacks of the metadata. It is in the history, but its changes are not in the tree: it has passed only its own tests, and its mutant has not run.
