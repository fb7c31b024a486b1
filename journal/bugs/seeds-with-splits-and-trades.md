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
