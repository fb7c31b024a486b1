# An election proves that its metadata is current

## Problem

A coordinator lists a rebuilt disk only after two listed disks have reported, because its metadata may be old. Each election forgot those reports, so
[one host's crash during a rebuild](bugs/host-crash-during-a-rebuild.md) stopped the group. Two attempts stored the reports for later coordinators, and both lost writes: old metadata brought old reports back.

## Argument

Let R be the last write that an election reads, and suppose that a later write was acknowledged and lost. A quorum had that write, so a member of it has restarted without it, and has voted.
That process began after R was composed. Before it voted, enough members had answered its probe that any quorum without it includes one of them.

An election may therefore keep the epoch if a quorum of processes has run since before R, and has answered no new process since. The stored confirmation then means what it meant in the memory of one coordinator.

## What a process remembers

| Option | Result |
|---|---|
| The last incarnation of each peer, compared with a stored list | Passed a model without delayed probes. A dead process's delayed probe can follow that of its successor, and restore the listed value |
| Every incarnation that it has answered | Correct, but unbounded beside a coordinator that keeps crashing |
| Every write, in memory on a second coordinator | Not built. It adds a round trip to each write, and a recovery step to each restart |
| One random witness ID, replaced whenever a caller's incarnation changes | Chosen. A delayed probe only replaces the ID again, and the record needs no addresses |

The election asks the witnesses again after its read, because a report of 250 ms ago can precede a restart. It asks only those whose last report matches, and stops at a quorum, so a dead member
delays it only if the epoch depends on that member, and then by 1 s.

## The writer's own check

A coordinator can stay elected through a loss. Each write therefore increments and checks the version of the metadata's parent node. A store that has lost writes can reach the same version again
under another coordinator, so each session also checks a node with a random name, which the next session deletes.

## Beside release 0.2.0

No format level is needed.

- A probe's content is the caller's address, and has no space for another field. The incarnation is the first half of the nonce instead. Each random nonce of 0.2.0 then counts as a restart, which is safe.
- That release reports no witness ID, so it never counts for the quorum.
- Its election empties the parent node's data, which holds the epoch. It also drops the confirmation from a group's record.

## An external ZooKeeper

Its servers answer no probes, so at first each election started an epoch, and the outage remained.

| Evidence | Result |
|---|---|
| The candidate's session has survived | Unsound: a restored snapshot contains the sessions |
| The last write and the fence have one ZooKeeper epoch in their transaction IDs | Unsound: a standalone server keeps its epoch through a restart |
| The metadata has changed during the candidate's connection | Unsound: another election's fence changes it without checking the epoch |
| The last write lists the candidate's election node, which it created during its present connection | Chosen. A waiting candidate creates a new node after each disconnection |

## Result

A local cluster ran on four busy cores. A link fault held a rebuild, and the other follower and the elected coordinator got SIGKILL. A command then cleared the fault, and its start-up is included.

| Build | From the kill to the next write |
|---|---|
| 0.2.0 | None in 30 s, in one run |
| With the epoch | 4.6, 4.7 and 4.2 s |

In a rolling upgrade from 0.2.0, both elections of an upgraded coordinator beside an earlier one started an epoch. The first election after the last upgrade continued one.

## Limits

- After an external ZooKeeper has changed its leader, or after the restart of two coordinators, each group needs two reports again.
- So does an election within about 0.6 s of a coordinator's start, which is two probe intervals and one poll of the writer.
- Two running processes in one position of the ensemble defeat the argument, as they defeat ZooKeeper.

## Tests

`LostDiskTest` and `HostCrashTest` have the host's crash, in the simulator and on real processes. `MetadataEpochTest` runs the embedded ZooKeeper. The simulator shares `RestartWitness` and `MetadataEpoch` with
the product, loses writes through the restart of a single coordinator, and checks `EpochKeepsWrites`. `metadata_epoch.toml` has a mutant for each rule.
