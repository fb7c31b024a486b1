# Rebuilds that resume and end

## Problem

A snapshot copied every store at 100 MB/s, and only then took entries. The primary had to pin the log for that long: 188 GB take 31
minutes, in which 20 MB/s add 38 GB, above the limit of 32 GiB. A new snapshot, after that or after a change of primary, found every
copied store outdated.

## Options

| Option | Result |
|---|---|
| Store the snapshot's index, and pin the log on both peers | It resumes, but still does not end, and takes the space of the two members that matter |
| A second log beside the old one | Safe in every case, but it needs a second log in every layer, and all 38 GB until the end |
| Install the state first, and treat the stores as missing (chosen) | The repair of shards already copies beside a running log, in any term and after a restart |

The chosen way gives up the member's old log and stores before it has new ones. That is unsafe if they are, with a damaged peer's log, the
only second copy. It is therefore used only while both peers report every store at or after the snapshot's index; otherwise the stores come
first as before, until that holds. With a peer down or blank nothing commits, so that way ends too. With a peer that stays damaged it may not.

The same reports let a member without a store discard log: only what both peers hold intact, and the running copy does not need. Copies run
one at a time, so that is one shard's worth of log, and a restart loses one partial copy. The former rule was to discard none.

The rate follows the primary's commit latency, because that includes the source's disk and the network. The follower is the preferred
source, so that a failed primary does not take the copy with it.

## Result

921 MiB in 8 shards under 12.6 MB/s of log, at a load average of 18: the primary was killed after two shards, and the member after four.
There was one snapshot, each shard was installed once, and the group was healthy 17 s after the member's first start. 188 GB were not tried.

## What went wrong

Two seeds in 200,000 left a shard unavailable for good. The intact follower was down for so long that the primary discarded its position, and the
primary's store was then damaged. The rebuilt member's log still continued the intact store, but only a primary sends log. Accepting an
older copy would not have been enough, because a restarted follower does not know how much of its log has committed. The coordinator now
switches over to the damaged member whose log the lagging one needs.

Every ordinary rebuild would also have raised the alerts for repaired damage.

A repair retained the log from its first attempt. After a long delay that log filled the volume, and the copy was refused permanently for lack
of space. A new attempt now asks for a later sequence, and the state is saved although no entry arrives.

## Model check

Both relaxations were added to the exhaustive model of one shard's repair: three members, two log entries. The group must be able to become
healthy unless two faults followed the append of its last committed write. A late report stays usable for any time; in the code, for 3 s.

| Rules | States | Result |
|---|---|---|
| Former rules | 469,118 | Pass |
| Relaxed, exact reports | 499,235 | Pass |
| Relaxed, late reports | 2,862,427 | Fails with case 1 |
| The same, but a verified member keeps its stores while a peer's log continues its own (built) | 3,586,716 | Fails with case 2 |
| The built rules, with case 2 counted as two faults | 3,579,529 | Pass |
| Case 2 counted so, without keeping the stores | 2,844,527 | Fails with case 1 |

1. A follower is damaged. The primary commits further writes, because a lagging member's store and that follower's log are the second copy. The
   lagging member deletes that store on a report from before the damage, and damage on the primary then loses the shard. The simulator reproduced
   the deletion. A log's first index does not depend on damage, so the added condition also holds with a late report.
2. A follower loses its disk. The primary appends a write before it learns that the lagging member, on a late report, installs the state
   without stores. That member's acknowledgement commits the write, and the primary's store is then damaged. This remains possible. Both usable
   stores have failed, and the outcome equals that of a disk lost just after the installation. The former rule would not have acknowledged that write.

## Later changes

A partial copy now survives a restart; see move-copy.md. Names by content proved unnecessary, because each kept file is verified again.

Both relaxations are now decided for each shard, which is what the model checked. Before, one damaged store on a peer made the member copy
all shards first. Now only that shard's copy must fit into the retained log: 23.5 GB at the minimum rate take 12 minutes, or 15 GB of log at
20 MB/s. A peer that stays damaged in most of its shards could still make a rebuild repeat; see repeated-rebuild.md.

## Both followers lose a move's checkpoint

Three of 100,000 seeds (31153641, 31163565 and 31164606 at ad09abcb) stopped a move's target for good. Both followers had lost the checkpoint
of an uncommitted `MoveInBegin` and asked for a snapshot, which the primary sends only after that entry has committed.

A follower whose request stays unanswered for 2 s of contact now appends the entry, and repairs the store like any missing one.

The first version did that for any `MoveInBegin`, on the guess that no handoff can precede its commit. Seed 32000833 refuted it: a new
primary does not know what has committed, so a target without any store activated the shard, and the source deleted the last copy. The
rule was then restricted to an entry of the current term.

Deletion grants (`unused-stores.md`) removed the need for the snapshot request and both of its exceptions. A follower without the checkpoint
now appends `MoveInBegin` at once, and repairs the store like any missing one. That is the state of a follower whose store is damaged directly
after the append, which the damage rules already had to cover. One condition replaces them: a target primary whose store is missing or damaged
does not append `Activate`.
