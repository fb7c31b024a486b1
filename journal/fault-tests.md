# Fault tests on real processes

## Problem

The simulator runs the state machines on a model of the disk and the network. It cannot see ZooKeeper's files, RocksDB,
the kernel or the JIT compiler. These runs cover them. All ran on cloud virtual machines with tunnelled networking (round
trip 2 ms), whose processors differ by up to a factor of two.

## Separate machines

Three coordinators (1 core each), two groups and a spare (2 cores each), two routers and one generator, each on its own
machine, deployed with the server commands and secrets. The load was `bench --rate 5000 --moves`. A power loss kills the
process without closing its connections, and drops unsynced writes. "All at once" cut the three roles within 2 s.

| Run | Faults | Acknowledged purchases | Moves completed | Result |
|---|---|---|---|---|
| A | Power loss on a primary, twice on a follower, on a coordinator, on a router, then on all storage nodes | 113,555 | 739 | No violation, no client error. The coordinator never came back, unnoticed (failure 1). |
| B | 10 partitions (a node, one-way in each direction, group from group, member from members, minorities, all coordinators), then power loss on all, twice | 110,996 | 384 | No violation, but **the cluster stayed down** until the coordinators' directories were emptied (failure 1). The groups then restored the metadata. |
| C | After the fix: power loss on all, twice, the first about 10 s after `cluster init`; 3 minority partitions; a full disk on a primary for 25 s; power loss on each coordinator | 176,772 | 703 | No violation. Writes resumed at most 11.3 s after a total power loss, including 2 s and more before the restart. One move aborted on the full disk. |
| D | 4 KB values. Full disks on one primary and on the whole other group; a machine replaced by an empty one; a primary's machine destroyed, then `node replace` | 177,447 | 91 | No violation. All four full nodes exited. The group with one full disk failed over. |
| E | 35 random faults in 290 s: power loss on one storage node (9), all storage nodes (3), one coordinator (3) and all coordinators (10); a storage node cut off, in half of the cases one-way (10) | 247,633 | 634 | No violation, no failed move. The longest write gap was 10.6 s. |

`verify` read every player again after each run. In run D the fourth full node exited only after space had been freed:
RocksDB had failed a background flush earlier, and the next write reported it. Nothing restarted it, so its group was
down for 183 s in all. After its restart the group recovered from two unverified disks and one empty one.

### Failure 1: coordinators did not survive a power loss

`No snapshot found, but there are log entries`: every snapshot file had length 0. ZooKeeper syncs its transaction log, but
not the snapshots that it takes itself, the first one included. No test that only kills processes can show that.

| Change | Effect |
|---|---|
| Sync every snapshot and its directory | Removes the cause. Runs C and E needed no operator. |
| Quarantine a database that does not load, and rejoin as an empty member | Any other damage to one coordinator's files needs no operator either |

The same failure explained a 10 s outage during a minority partition in run B, which first looked like a routing bug:
one coordinator had been dead since run A, so the majority side had no quorum.

## Long runs

Each had its own 8-core machine and a local cluster with default settings.

| Run | Result |
|---|---|
| 30 minutes at saturation, 1,024 operations in flight | 239 million operations, no error, **no failover**, longest write gap 82 ms. The followers swapped roles about 70 times. The rate fell from about 150,000/s to 70,000–97,000/s while request IDs accumulated; that was not profiled. |
| 30 minutes at 10,000 operations/s, constant moves, retention 1 minute | 23,272 moves, none failed, no error, no violation in 18 million operations. Freeze p99 9 ms, but the longest was 77 ms and the slowest write 452 ms. |

One storage node of the second run, which then continued with a new set of players:

| Minute | Disk, MiB | RSS, MiB | Descriptors |
|---|---|---|---|
| 1 | 59 | 833 | 145 |
| 6 | 157 | 1,143 | 160 |
| 15 | 350 | 1,212 | 164 |
| 22 | 496 | 1,215 | 166 |
| 28 | 605 | 1,221 | 161 |
| 32 | 608 | 1,237 | 167 |
| 39 | 608 | 1,241 | 165 |

The heap showed no trend between its collections; 151 MB were live at minute 29. In the other group, RSS still rose by 20
to 26 MiB between minutes 32 and 39, after the change of players. With a third of the memory, a node stayed at 194–199 MiB
of disk and 352–362 MiB of RSS for its last five minutes.

Wrong guess: RSS rose by 1 MiB/s, and a native leak in each move seemed likely. Loops of 1,000 opens, checkpoints and file
verifications leaked at most 620 bytes each. The growth stopped at about the size of the block cache, which each move
fills with blocks of new files; a run with a smaller cache levelled off sooner.

Disk use is nearly all log. It rises until the log reaches its limit (half of `--memory`, at most 2 GiB), and segments are
reused from then on; the stores stayed near 13 MiB. The coordinators' files grew by 1.2 MiB a minute, because ZooKeeper
purged them hourly. They are now purged at each snapshot.

## Write gap

`bench failover` on an 8-core machine that also ran the generator, 20,000 operations/s, default settings. Each row is a
new cluster and five trials of each fault; the figures are the worst, in ms.

| Run | Paused follower (limit 300) | Paused primary (1,500) | Killed primary (500) | Switchover, each trial (target 50) |
|---|---|---|---|---|
| 1 | 28 | 1,255 | 176 | 159, 102, 67, 26, 27 |
| 2 | 26 | 1,261 | 141 | 98, 57, 34, 24, 14 |
| 3 | 25 | 1,300 | 212 | 110, 50, 25, 19, 21 |
| 4 | 26 | 1,334 | 201 | 119, 129, 41, 28, 54 |
| 5, with the switchover fix below | 26 | 1,225 | 188 | 96, 103, 19, 24, 28 |

Two targets are missed.

- **The first switchover to each member takes 50 to 170 ms.** The member has never run a primary's code. The guess was
  that linking lambdas dominates, so the class archive was trained on a running cluster (the commit "Train the class
  archive on a running cluster"). A new cluster's first switchover then took 91, 122, 167, 120 and 105 ms, against 96,
  119, 139, 119 and 110 ms in alternating runs without it, so it was removed. In those ten runs the worst gaps of the
  three faults were 42, 1,334 and 228 ms. Executing writes on followers to warm them up was not tried.
- **The other group's p99 rises when a paused primary is replaced**, from 3–11 ms to 10–56 ms for reads in the worst
  3 s. About 12,000 held requests are released at once through a router, a generator and cores that both groups share;
  this cause was not isolated. After a kill or a paused follower the p99 stayed within the target.

## Fault suite

Nine tests in `acceptance`. All pass on two cores, in 49 to 229 s each and 15 minutes together; on eight cores they took
8 minutes.

| Failure | Cause | Change |
|---|---|---|
| `group switchover --to X` during moves appointed the other follower, and failed | The primary holds client writes once X has its whole log, but a move still logged entries. One reached only the other follower before the fence. | The primary withholds all new entries for 250 ms after it reports X ready. `SwitchoverTest` fails without that. |
| `cluster up` found a port in use | Free ports were chosen below 32,768, and that machine's ephemeral ports start at 16,384 | The search reads the machine's range |
| The test of a move without coordinators could not start its move | The test was wrong: it paused a target follower to hold the move open, and a move into an unhealthy group does not start | It limits the copy rate instead, with the same assertions |

The replacement was checked independently. The first version was never committed, so the check is against the test's
purpose, not its text. The test still requires that the move has begun, that it is incomplete after all three
coordinators have exited, that it completes before any returns, that they then learn the new owner, and that no client
sees an error or a violation. If the copy ends too early, the test fails; it cannot pass with a move that completed under
a coordinator. It is as strict, and needs no second fault. It does not exclude a handoff in the milliseconds before the
last kill; the simulator's `CoordinatorOutageTest` covers a loss of the coordinators during the freeze.

## Independent check of changed tests

A reviewer who wrote none of these commits compared each old test with its replacement. "Mutant" means that a defect was
put into the product for one run. Commits that only add cases or follow a changed signature are not listed.

| Commit | Change | Was the old test wrong? | Verdict |
|---|---|---|---|
| 52c1c63 | The restored ZooKeeper member is read directly, and again after a new election | Yes: it compared contents that could precede the write | Stricter |
| acce784 | A metadata write is repeated if its writer is deposed | Yes: a stall may depose a writer | **Weaker, restored.** A mutant that forgot the keys it had created passed, because each new election reloads them. One election must now acknowledge the whole sequence, and the mutant fails. |
| acce784 | `HistoryProbeTest` repeats a query that times out | Yes: the product repeats it too | As strict: a wrong answer or a busy port still fails |
| 507563e | Small requests may overtake large ones | No; the contract changed | As strict: the order is still exact, and log appends got their own order test |
| cb0f8fe | That test's large requests shrank from 9 to 7 MiB | No; three of them now exceed the limit of retained bytes | **Weaker, restored.** Nothing checked order or content above that limit. A second test does, with 9 MiB. |
| 37b2281 | A client at the memory limit gets `TRYAGAIN` instead of a disconnect | No; the contract changed | As strict: exact replies. `FaultyClientTest` still bounds the memory of a client that never reads. |
| eeda0a2 | Jedis waits 2 minutes instead of its default of 2 s | Yes: that was an unintended speed assertion | As strict for answers: the router's own timeout is unchanged, and its errors still fail the tests |
| bf3cea3 | `loadsFiltersIntoCache` waits for two files instead of one | No; files are now cut between tables | As strict: a mutant that loads no filter fails |
| b9a1a24 | A cached row may need one sampling interval of lookups | No; the store now samples | As strict for values |
| ea287a3, 3adf5e2 | `TailIndexTest` has 1 to 5 rows in a write, and applies whole writes | No | Stricter: it covers both forms of a write |
| afcb43e | Values above 16 KiB in two generators | No | Stricter |
| 8a437c6 | A freeze needs a peak latency of 12 ms instead of 25 ms | No; the limit fell | As strict |
| 1be78fa, e0beca9 | `QueueLimitTest` changed and was reverted with its rule | No | Unchanged |
| 3a0b9c3 | Subscriptions carry checksums | No | Stricter: it compares them |
| 29f259e | Fuzz seeds and counts are properties | No | Same defaults and bounds |
| d2efcc3, 7849be4, fbb889e | Port reservation, and waits for closed sockets | Yes: races in the fixtures | No assertion changed |
| 66783d6 | The promise checker changes single fields of its content | No | **Weaker in one rule, restored.** It skipped the key version of a hash after such a change. It now compares it with that of the changing write. |
| a34aa9f | Batched transactions of the checker report no key version | No | As strict: they are additional operations, and all others keep the rule |
| e5218d0, 7cd3d68 | The promise checker has more operations and rules | No | Stricter. Its one new exemption covers only unauthenticated writes. |

Three product fixes came from the author of the promise checker, so they were checked too.

| Commit | Verdict |
|---|---|
| 1f6e6a1 | Correct. The watermark passes the refused ID before the refusal is sent, and it never falls below the discarded records. A mutant that stops 1 ms short fails three tests. |
| a092cfc | Correct. A ZooKeeper exit halts the process with code 1, without the shutdown hook. |
| af27c90 | Correct. The node counts a read by its role when it answers. |

The same review read the lock-free read path (`StagedRows`, `TailIndex`), large writes, fragments, the router's memory
budget, map checksums and stall reports, and found no wrong answer. Only lookups of one staged row had a test with a second
thread, so `ConcurrentReadTest` and a case of `TailIndexTest` were added. They fail if the staged rows are dropped before
RocksDB has them, or if a scan reads the tail lazily. No test fails without the comparison with the applied sequence in
`TailIndex.findVersion`: that race needs a preemption between two adjacent loads, and was checked by reading only.

## Two tests that the commit set made wrong

Both failed in one run of the whole suite on a loaded machine, and the server logs showed that the product was right.

| Test | Cause | Replacement |
|---|---|---|
| `ShardRepairTest` waited in vain for the primary's quarantine | It read the two followers with two `status` calls, and their roles swapped in between. It then paused the node that it had killed, and the rebuild copied from the intact follower | All roles come from one status. `PipelineFaultTest` had the same race |
| `OperatorRecoveryTest` found its group serving before `group recover` | The first follower had been dead for 2.0 s and was excluded, so the verified survivor was appointed, without any loss | The survivor is restarted too, so that only a forced recovery can appoint it. Every assertion is unchanged |

## Two scripts under other schedules

Both ran at commit 63aca984 with other seeds. Neither showed a wrong answer, and neither was changed.

| Test | Failed | Cause |
|---|---|---|
| `snapshotKeepsTheDisputedStore` | 16 of 300 | The script's setup. In 6, the store had already flushed the deposit. In 10, it put back a state file whose log had been discarded, which no crash does, and the node reported that damage. |
| `ArchiveRestoreTest` | 11 of 7,998 cases | A group lost a disk before the restore began, between power losses of the coordinators, and waited for `group resume` or `group recover`. That fits the [limit](../docs/promises.md#availability) for a new metadata epoch; it was not traced further. |

## The safety tests on 9a8acca

Nine acceptance classes ran against the launcher of 9a8acca, without the option `--allow-plain-increments`: `VerifierTest`, `PipelineTest`,
`PipelineFaultTest`, `StockClientFaultTest`, `MemberIdentityTest`, `HostNameFaultTest`, `RestoreTest`, `DamagedStoreTest` and `ShardRepairTest`.
All 39 cases failed. At least six of those failures show nothing about their case: three followed the death of the router in an earlier
case, two read a metric that the release lacks, and one used a new option.
