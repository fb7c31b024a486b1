# A dispute ends by a logged decision

## Problem

Release 0.2.0 inferred an operator's choice of a store from disk IDs: three equal digests ended a dispute once two members had new disks. Two failures look
the same, so the loss of two disks made a shard serve rows that nobody had chosen. The runbook also needed two whole rebuilds and two switchovers for one shard, and
the operator had to read a log line to learn which store a rebuild had copied.

The inference had needed five fixes, which begin with [a spare that decided a dispute](bugs/replacement-ends-dispute.md).

## Options

| The decision names | Result |
|---|---|
| A node | Rejected. If that node loses its store and copies a wrong one before the others copy from it, the wrong rows win |
| A disk | Rejected. A repair replaces a store on the same disk |
| The content: a digest at the shard's last sequence | Chosen. The end of a dispute is then a fact about rows, whatever has happened to the members |

## Design

`shard resolve` translates its node into that node's last reported digest, once, and stores the result with the request. The primary logs `DisputeDecision`, if the dispute has not changed
since. A member with other content quarantines it while a peer reports the chosen content and no other member lacks the store. The ordinary repair then copies from that peer.

A wrong copy, an old disk or a crash only costs another scrub, because no step but the last scrub ends the dispute. The file `lineage` keeps each disputed store's digest. A rejected store that returns
on an old disk is therefore quarantined too, although the dispute has ended.

Members no longer exchange and merge disputes, which they did because commit 48bf49c7 dropped them from its state. That commit cannot run beside this release.

**What remains of the disk IDs.** A `ScrubEnd` must have the same effect in a replay and on a member of 0.2.0. `ScrubEnd.requiresDecision` therefore still reads the two lists. This release logs
equal lists during a dispute, with which 0.2.0 never ends one.

**Cost.** The shard stays unavailable for one more scrub after the copies, as before. If the shard took writes during the scrub that began the dispute, the choice waits for a second scrub.
A decision needs format level 4.

**Tests.** `DisputeResolutionTest`, `ScrubResultTest`, `ShardResolveTest` on real processes, and the mutants in `dispute_resolution.toml`. They replace `DisputeUpgradeTest`.
`DisputeFaultTest` passed 300 schedules of random faults during a decision, and keeps 10. On real processes, a dispute that began under 0.2.0 stayed open through each step of a rolling upgrade, and the command
then ended it. That run showed that `status` called the disputed shard `served`, which is fixed.
