# A restore is complete or refused, and is a new cluster

## The problem

On real processes, release 0.2.0 restored a backup with one lagging directory of a group, lost 100 of 200 acknowledged writes, and exited with 0.
A restore also kept the cluster ID, so every leftover directory, router and token looked valid. Four classes of the coordinator guessed which of two
histories was current, from clocks and group numbers, and three known issues remained.

## Options

| Option | Result |
|---|---|
| Derive the new ID from the manifest | Rejected. Two restores of one backup would share an ID, which is the original problem. |
| A plan file with a random ID, which each server takes as an option | Rejected. An option that stays in a unit file gives the next restore the same ID. A coordinator whose directory was not replaced has the longest ZooKeeper log, and would win with later metadata. |
| The coordinators start on their copies, and send the ID to the nodes in the join | Rejected. It has the same leftover coordinator, and needs a new state in admission. |
| Rebuild the metadata from the storage nodes | Rejected. Nothing would then show that a whole group is missing, and the appointments would be lost. |
| The manifest holds the metadata, and empty coordinators import it | Built. A cluster that exists cannot be overwritten, each import draws its own ID, and no server has a new option or message. |

The cost is that `cluster restore` runs on each storage host, with the administrator secret.

Completeness needs no log reader. Two members store each term before it is appointed, and each start of a cluster allocates one. Two directories with the last term are
therefore from this backup, and have every commit. One current directory beside one that had been down for a term is refused, although it may be complete: it equals a
lagging member beside a directory of an earlier backup. Copies of a running cluster have the right term, so the recovery also requires the commit floor.

## Resumption

Each step has one atomic commit: the cluster ID in the metadata, the member file of a directory, and for a local cluster the rename that records that the
former coordinators are deleted. An import takes several ZooKeeper writes. Continuing a partial one would need a state in which every other command is refused, so the
next election deletes it instead.

## What was deleted

`RestoreDetector`, `OwnershipClaims`, `OwnerConflicts`, `ShardHistory`, the recording of skipped terms, the clock's bound for generations, the second member's
confirmation of a term, and the restart of the map stream. Stored skipped terms are still read. A backup below format level 3 is restored at level 3, so a pool that is added afterwards
needs no rule of its own.

One refusal replaces them: two groups that serve one shard stop it, unless a move or a forced recovery explains the second claim. Withdrawing the route would not stop anything,
because routers learn routes from the nodes. The coordinator therefore names the shard in its heartbeat acknowledgements.

## Wrong guesses

- Deleting the rule that admits an unknown group with a lower number looked safe. After a rebuild of the coordinators, the valid owner was then refused as unknown, and its
  claim was never compared, so the undone data was served. The rule is back, without its comparison of histories.
- A new ID does not keep leftover directories from forming the original cluster with empty coordinators. They also make those coordinators refuse a restore.
  Empty coordinators now adopt no cluster while two report. Waiting 1.2 s for all reports delayed every rebuild and failed two tests of that, so two members that had joined are
  still adopted at once: a leftover never has. Leftovers that run alone beside empty coordinators equal the original cluster after the loss of its metadata, and are adopted.

## Random restores

Each simulation with forced recoveries now ends with a power loss at a random step of a move, and a restore from two or three directories of each group. Of the first 100, none lost a write, and two stalled: a
primary restarted after the restore, before it had excluded the blank member. That is the documented wait of any group with a blank member, so the simulated operator now handles it in the runs with faults.
`bin/check-promises local --faults restore` does the same on real processes.

## Open

"Completeness needs no log reader" was wrong for files that are lost before the inspection. An independent test by a model omitted log segments or a store from the copies, and `backup inspect` called them complete. The restore
then stayed without a primary. Inspection must compare the log and the stores with the group state; `DirectoryRestoreTest` has an expected failure.

Deleting `RestoreDetector` also gave up one detectable case: at format level 2 and without continuity records, a router that kept running knows the later terms of an undeclared restore.
