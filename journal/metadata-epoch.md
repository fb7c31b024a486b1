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

## Witnesses of each write

Both rules above ask whether a write *could* have been lost, and ordinary faults say yes: a zone's crash closes every connection, and a rebooted coordinator probes. The
[group confirmation](group-confirmation.md) then had to choose between a lost write and an operator. A model's review proposed to ask whether a write *was* lost, which is the
option that the table above rejected for its round trip. It applies from format level 5, with three or more coordinators.

**Invariant.** While a majority of the coordinators keeps its state, the epoch changes only if a write was lost. No epoch continues without a write that has taken effect.

It is Paxos on one value, the metadata's version. A write takes effect once a majority of the listed witnesses has recorded it. An election fences a majority, which therefore includes a witness of each
such write, and which records no later write of an earlier election. The review's model had 7.9 million states, with arbitrary rollbacks. Its rule needed four changes:

| Assumption of the model | Counterexample or reason | Change |
|---|---|---|
| A rollback ends every session | A snapshot contains the sessions. A paused writer resumes on its own last write, lists a rebooted witness that has forgotten the fence, and has a majority. | A list changes in two writes, and the first needs both majorities. That also covers replaced coordinators, so the list has no addresses. |
| Only writes of the same epoch count | An epoch starts at a low ballot, and the store then returns to a later record of the former epoch. A witness that had lagged takes that record for the newest. | A witness takes a new ID in each epoch. A new epoch first enrolls a majority, and then lists it. |
| An election asks for the highest ballot | It would need retries | The ballot is the stored one plus a random number. A witness with a higher one proves a rollback. |
| Witnesses have their own messages | With `--zookeeper`, the probe port is closed in existing deployments, `--coordinator` need not list the advertised addresses, and another cluster could reach a reused address | Requests and answers pass through ZooKeeper. A rollback can only lose or repeat them. |

A coordinator's own witness runs on its own thread, so that a blocked continuity volume does not stop an elected one.

**Cost.** Each metadata write waits for a second ZooKeeper commit, and makes three instead of one. An election waits for three more. Players' requests wait for none. With `--zookeeper`, one coordinator of three can no longer
act alone, and each needs a continuity directory. Because answers pass through ZooKeeper, a coordinator that reaches only the ensemble still stays elected.

Below level 5, a writer of 0.3.0 would tell no witness, so the former rules remain, with two changes. A winner that has lost its connection yields to a listed candidate, and the probe of a coordinator without a database replaces no ID.

**Result.** Three zones ran on one machine, each with a coordinator, a ZooKeeper server and a member of two groups, under a checked load. One zone at a time was killed, powered off, rebooted, emptied or returned to old disks.

| ZooKeeper | Faults | Lost or stale values | New epochs | No write for 25 s |
|---|---|---|---|---|
| External | 105 | 0 | 0 | Twice, after a return to old disks; writes then resumed by themselves. The second case was monitored: ZooKeeper's leader had restarted, and no server served for 20 s, which was its `initLimit`. |
| Embedded | 25 | 0 | 1 | Once, with that epoch. The script had killed a second zone while the first was still booting. |

## Limits

- If one coordinator loses its record while another is down or does too, each group needs its confirmation again. The third cannot know what the other two had recorded.
- So it does after a fault within about 0.2 s of the upgrade or of a rebooted coordinator's return.
- Two running processes in one position of the embedded ensemble defeat ZooKeeper. Two coordinators that return to their former hosts, with the records that they had left there, cannot know of an epoch that their successors began. [The members show it](bugs/coordinator-returns-to-former-directory.md#across-hosts), and two must report after such a restart.

## Tests

`LostDiskTest` and `HostCrashTest` have the host's crash, in the simulator and on real processes. `MetadataEpochTest` runs the embedded ZooKeeper. The simulator shares `RestartWitness` and `MetadataEpoch` with
the product, loses writes through the restart of a single coordinator, and checks `EpochKeepsWrites`. It runs `WitnessedSession` and `WriteWitness` too, and checks `EpochEndsForCause` and `WitnessIsListed`.
`ZoneFaultTest` fails each zone in turn, and `WitnessedSessionTest` samples arbitrary rollbacks and delays. `metadata_epoch.toml` has a mutant for each rule.
