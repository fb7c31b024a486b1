# Failing seeds with splits and trades

The 250 seeds of the test suite, and samples of 1,500, had hidden a failure rate of about 1 in 1,200: 17 of the seeds from 4100000 to 4119999
failed at commit 79e956b2. The run took 9 minutes on 10 threads, so there was no reason to have run fewer.

| Seeds | Cause | Fix |
|---|---|---|
| 4105255, 4115770 | A primary appended a `Split`, was deposed, and lost the entry. Its mark that forbids later writes of the shard stayed, so the shard took no write in its next term. | The mark ends with the term. A `Split` that survives commits before the member serves again. |
| 4102953 | All three stores of a parent were lost while its split was prepared. After the restart, the clones were ahead of the saved state, so they did not count as copies of the parent, and the forced recovery began an empty shard. | A clone counts up to the parent's sequence in the kept log. |
| 4112760, 4116480 | A `SplitRequest` read the size of a store that a snapshot had closed. | The request is answered as not ready while stores change. |
| 4109404 | With a tiny cache, writes that waited for a trade's key lock took their tag's lock again and again. The `TXNQUERY` that would have released the key looked up its request ID without that lock, found it taken, and discarded its result, without end. | A write whose result was discarded takes the lock for its next execution. |
| 4110132, 4113630 | A read that followed a split kept the floor of the parent, which a scan of the other child had raised. The read was fresh, so its answer was right. | The floor is dropped with the shard. |
| 4207743 (later range) | The only surviving disk was an old one, from the middle of a move, and the shard had been split since. The copy of a child was the ancestor's store without the writes that its log still had. | The holder first commits that log. |

Wrong guesses: the first fix for 4102953 let a clone be fetched only as its parent, so a recovery waited without end for it as its sibling (4206663). Seed 4109404 looked like a leaked lock, because no write of the tag was answered for a minute. A log of the phases of each write showed
5 million transitions instead. The first test of the discarded `Split` passed without the fix, because the coordinator replaced the stalled primary.

## The remaining classes

The seeds from 4100000 are at commit 79e956b2, those from 4200000 at 12ccd9a3, and those from 4300000 at 066f66f1.

| Seeds | Cause | Fix |
|---|---|---|
| 4111400, 4109647 and six later ones | A member prepared a split, and then installed a snapshot without the parent's store. Its log no longer continued the clones, so the repair of each child reported damage and quarantined it. | Such a clone is outdated. It stays until a peer's copy replaces it, and a forced recovery counts it as the parent at its own sequence (`OutdatedCloneTest`). |
| 4103984 | A member's store was damaged and repaired between two ticks of its scrub. Its report then had the old store's digest and the new store's lineage, so an independent majority counted as copied, and the shard was disputed. | A report has the digest only while the store is unchanged. |
| 4301724 | A move throttled a plain write for 8.6 s, with a retention of 1 s. The router replaced its expired ID three times, which was the limit, and then passed `REQIDEXPIRED` to a client that had sent no ID. | Only consecutive replacements count, since only they show that clocks disagree. |
| 4107999, 4109140, 4116429, 4103086, 4200372 and others | A host was down until its spare would join, and a metadata epoch began while another member restarted. The group must [wait](../group-confirmation.md#cost), but the simulated operator never started the host. | The operator starts it. The promises had named only the reboot of two coordinators; one that restarts without its record during an election suffices. |
| 4203407 | The metadata was rolled back to before the replacement of all three disks of a group, whose members then restarted. Directories that a [restore has abandoned](later-directories-after-restore.md) report the same, so the refusal is right, but it named no remedy. | The refusal and the promises name `group recover`, which the simulated operator runs. It must keep every commit. |
| 5102563 (adc595ef) | A shard's stores were lost while its split was prepared, just after the split that had created it. The restarted members' saved state lacked that shard, so its clones were no copies, and the operator abandoned it. | The log's projection supplies the parent. Of two related stores at one sequence, a member supplies the ancestor's, because a sibling can have other writes at that sequence; no seed has shown that case. |
| 4406193 (2af6cecd) | The only copy of a child was a clone on a lagging member, whose parent's store was lost. That member's log had the parent's next writes, but it replayed them only into copies of a shard that it knew. | A fenced member first gives such a clone the committed writes of its log. |
| 4403808 (2af6cecd) | A shard moved with an orphaned intent to a group that no router had used. Nodes report only to routers that have sent them a request, so the intent stayed until the group's next one. | The coordinator, which already gets each report, passes such a node's report to a random router. |
| 5012223 (ae720db4) | The checker's error: a late burst wrote to the restored cluster, and its valid token was taken for one of the original. | It checks the last writes from before the restore. |

Deleting the clones with the snapshot would have fixed the observed seeds, but not a clone that outlives its preparation in any other way, and it needs a second
argument that the clone is not the last copy. Replacing it only by a later copy needs none.

In two of the waiting groups, the records were permanent, and an epoch began all the same. In 4109140, the model of ZooKeeper elected a coordinator that ran alone, as only an external
ensemble does. In 4210867, the leader stopped before it had stored the witness ID of a coordinator that had just returned. Random seeds therefore do not check that permanent
records avoid the wait; `ContinuityRecordTest` does.

At commit adc595ef, 2 of 14,000 new seeds failed: 5102563, and 5109321, which is [a limit](restarts-that-look-like-restores.md).
