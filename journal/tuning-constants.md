# Tuning constants

The manual of 0.2.0 stated nearly every threshold of the control loops. A first user could act on none of them, and each change of a constant
outdated a page. The manual now states a number only if a user can set it or must design for it. This entry keeps the rest in one place,
as they were shortly before 0.3.0. The constants in the code are authoritative, and the entry of each mechanism has its measurements.

## Self-healing

### Failover

| The primary | Is replaced |
|---|---|
| Exits, so that its connections close | At once |
| Is silent toward both followers | After about 1 s |
| Commits nothing | After 2.5 s, unless two members are still syncing. A stalled follower delays that. |
| Has a stalled event loop in a running process, as on a machine that is short of CPU | After 4 s more |
| Works, but routers cannot reach it | After about 1 s |
| Stays slower than both followers | After a few seconds |

Routers hold the group's writes and fresh reads meanwhile. Afterwards they send them oldest first, at four times the rate at which they
arrived, so that no burst delays other groups. New requests do not wait for them. A member that has had no contact with its group for 10 s
answers nothing.

**Unreachable primaries.** A router alerts the coordinator when writes have waited for 250 ms, and up to 32 routers then probe all three members.

- The routers that gain from a switchover must be twice as many as those that lose. With three or more routers, they must also be at least two,
  and 1% of all. Only routers that reach the coordinator count.
- Repeated switchovers of a group are spaced from 1 s up to 2 minutes apart.
- No primary is spread to that node's zone until the routers reach it again.

**Slow members.** Routers keep reads off a follower that answers much more slowly than the other.

- A slow primary becomes a follower, and no primary is spread to it for ten minutes after it was last slow.
- If the next primary is slow too, further switchovers are spaced from 10 s up to 10 minutes apart.
- There is no switchover for overload, for a problem of the whole group, or while a follower is down, lagging or damaged.

**Lag.** A follower's lag is the age of the oldest commit that it has not synced and applied.

- It is *lagging* when it stays 1 s or more behind, and until it has been less than 0.5 s behind for 3 s.
- That affects `healthy`, `/ready`, `check-stop` and the choice of a successor, but no move or repair. Without a coordinator, `/ready` keeps
  the last verdict.
- The followers swap the roles sync and async when the sync follower disconnects or lags by 20 ms, or by 60 ms within a second of the last swap.

### Spares

A spare is a running storage node with an empty data directory and no group. Run at least one in each zone. `status` lists the `spares`,
the latest automatic actions, and under `problems` why a replacement waits.

A spare replaces a member when all of these hold:

- The member has been down or refused for the coordinators' `--replace-after`, 5 minutes by default. Its downtimes add up until it has
  caught up. A coordinator election resets the time, but twice that delay over several elections suffices too.
- The other two members are verified and intact, and the primary cannot reach the member either.
- No shard of the group is disputed. `node replace` waits for that too.
- The spare has run for a minute (or `--replace-after`, if that is shorter), is in the member's region, and adds no shared host or zone.
  It must have the disk space and file descriptors for the group's shards. One in the member's zone is preferred.
- Fewer than three members, or fewer than 5% of them, are being rebuilt. Each host of the group has fewer than `--max-copies-per-host` rebuilds.
- There is no mass outage. That is at least two members and more than half of one zone, or at least three members and more than 10% of the
  cluster. When it ends, every downtime starts at zero. Use `node replace` for members that will not return.

A spare that fails during its rebuild is replaced in the same way. If the former member is running again, it gets its position back after
30 s instead. It also does if no primary can be appointed without it.

Before maintenance that takes longer than `--replace-after`, stop the spares of that zone, or accept the rebuild.

### Rebuilds

A member on an empty disk, or behind the primary's log, is rebuilt. `status` shows a line for it, and `status --json` the same figures
under the node's `rebuild`:

```
Rebuilding storage-0-2: 314.9 MiB of 921.1 MiB at 72.3 MiB/s; shards left: 6; time left: 9.0 s
```

- The member deletes its outdated stores, and follows the log from then on. It copies one shard for each 75 MB/s of its rate limit, up to four at once and
  from both peers. A single copy comes from the other follower if it can.
- If the copies would not fit on its volume, it keeps its stores and waits for space.
- A change of primary loses nothing. After a restart, the member keeps the complete table files of its running copy that the source
  still has. If the source fails, the other peer usually has different files, and that shard is copied again.
- The rate follows the commit latency as in a move. It also halves each second while the member lags behind the log.
- The member needs space for the log that is written during one shard's copy: 4.7 GB for 23.5 GB at 100 MB/s with 20 MB/s of log.
- Until it has every store, it is unverified, commits no write, and fails `/ready`. Writes therefore wait if the other follower is down.

A shard is at risk if another member lacks it, has damaged it, is down or is blank. The rebuild then takes longer:

- If it has already begun, the member keeps all of its log until it has that shard.
- Otherwise the member keeps its old store, and copies the shard before it takes any log. If the shard was written to, that copy is repeated
  after a change of primary, or once the primary has discarded the log since its start.

### Restarts

A node flushes a store whose oldest unflushed write is 96 MiB of log back, so a start replays about that much. On SIGTERM it flushes
them all, for up to 10 s. Scenarios has the measured times.

### Hangs

A storage node exits with `has made no progress` and a stack trace if its start-up, an event loop or a worker thread is blocked or
spins for 60 s. A task that runs slowly, or waits while compactions progress, gets 10 minutes. Time in which the process was paused does not count.

Run nodes under a supervisor, such as the systemd unit. The next start verifies each store's metadata. A store of which a single read hung for 30 s in two
processes within a day is repaired from a peer.

### Repair

- Reads of the shard go to the other members. A damaged primary switches over to an intact follower.
- The damaged member still logs every write, and commits it unless it has restarted since. It keeps the log that its copy or a lagging peer needs, and
  stops acknowledging when it is short of space.
- It copies the store at an adaptive rate, and then replays its own log on it. It needs free space for one more copy of the shard.
- The shard's writes are refused while the followers together could not rebuild it: one is damaged, and the other is damaged too, blank, silent for 3 s, or behind the start of the damaged one's log.
- A move from a damaged member uses another sender. A move to one waits for its repair, and aborts after 10 s.
- The repair starts when the running reads of the store have ended. If one hangs, the node exits.
- The group is not healthy, and `node check-stop` refuses to stop the other members.

### Scrub

The scrub finds damage that no request meets. A group scrubs one shard at a time, and each shard every `--scrub-interval` (7 days).
Each member computes a digest of the shard's rows at one log entry, and then verifies its files against their checksums. It
reads `--scrub-rate` (8 MiB/s), counting 64 further bytes for each row. Writes do not wait for it.

A scrub needs all three members. It starts no earlier than an hour after the primary's process started, the shard arrived or the
previous attempt began; a shorter interval shortens that delay too. A store that was copied from another node is due without the interval.

| Digests | Result |
|---|---|
| All equal | The shard's scrub age returns to 0 |
| One differs from two equal ones | That member quarantines its store and is repaired. The scrub is repeated. A running move of the shard aborts |
| All differ, or one of the two equal stores was copied since all were last equal | The shard is *disputed*. Three copies of one move's checkpoint count as independent, and outvote as above |

Any store of a disputed shard may be the wrong one, so its reads and writes are refused, and its moves abort. `status` reports it, and
you choose a store. Its scrub is repeated after 10 s, and alternates with those of other shards. A disputed store is quarantined instead of deleted.

Only `shard resolve` ends a dispute, even if failures have left three equal stores. It logs the digest of the chosen store. The members with other content
quarantine it and copy that store, one at a time, and the shard serves once a scrub has found that digest on all three. If a scrub finds it on none, the decision is void.

### Full volumes

A storage node leaves a **margin** free for compactions: 512 MiB plus 1/16 of its data, but at most 16 GiB or a tenth of the volume.
While compactions are behind, the margin is up to 2.5 times that.
A node also preallocates the file `reserve` in its data directory, and shrinks that just before a write that would not fit. The reserve has
8 MiB, 64 KiB for each shard, the size of the unflushed rows and a quarter of the data up to 512 MiB, but at most 1/16 of the volume.

| A member has | With two other members that have space | Otherwise |
|---|---|---|
| Less free space than its margin | Writes continue. A primary switches over after 2 s. | Writes get `NOSPACE`, except `DEL`, `HDEL`, `HDELIFEQ` and transactions without any other write. |
| Almost none of its reserve left | A primary switches over at once. A follower stops following until it has space. | All writes get `NOSPACE`. |

- Reads, restarts, failovers and outgoing moves work in all four cases.
- If `java.io.tmpdir` is on the same volume, the node keeps 18 MB of libraries in `native/`, so that it can start without free space.
  If they are missing and do not fit in the reserve, it loads them from memory, through a temporary link in `/dev/shm`.
- A follower that has stopped following deletes the store of each shard that has moved away, once a coordinator confirms two intact copies.
- A refused write leaves its request ID unused. The retry of an earlier write still gets its stored reply.
- While space is low, a shard is compacted as soon as about 3% of it is deleted, as keys or as fields, and no scrub reads its rows.
  Writes resume at 9/8 of the margin.
- A write can still meet a full volume, if another program takes the space first. The node then restarts within its process. It exits
  with code 1 if that fails, or happens four times at intervals below 5 s, as under a program that keeps taking every free byte.

### Log limits

The limits follow the *log space*: the volume's free space plus the log itself.

| Log that is kept for | Limit | At the limit |
|---|---|---|
| Nobody in particular | A quarter of `--memory` (32 MiB to 1 GiB), and a sixteenth of the log space | The oldest part is deleted |
| A lagging or dead member, by both others | Eight times `--memory` (1 to 32 GiB), and half of the log space above the margin | The primary logs `Keeping no more log`, and frees it. The follower is rebuilt when it returns |
| A running member whose rebuild meets a damaged peer | Half of the log space above the margin | The rebuild starts again |
| A move | The same as for a lagging member, or a quarter of the log space if that is more | The move aborts. A follower with less space drops only its own copy |
| A damaged or missing store | Until half of the margin is left | The member stops acknowledging until it has space or its stores |

A node that starts with less free space than the margin first deletes the log that it does not need.

### Capacity checks

Each check names the node and what it lacks. A store holds five descriptors, and one for each table file.

| Operation | Needs, on each receiving node | Otherwise |
|---|---|---|
| `move`, a drain's or the balancer's move | Space for the shard, the other incoming moves and 1.5 margins. A quarter of the descriptor limit, up to 4,096, stays unused. | The command fails; a drain or the balancer uses another target. A running move aborts when a target member falls below its margin, or the copy's files would take that quarter. |
| `group drain` | The same for all shards together | It does not start. A drain that later lacks space waits, and its command fails. |
| `node replace`, a spare | Space and descriptors for the group's shards | The command fails, or the replacement waits |
| The copy of a rebuild or repair | Space and descriptors for the running copies, and a quarter of the margin unless the group is short of space | It waits |
| `cluster init` | Descriptors for the group's shards | The command fails |
| Start-up | Descriptors for every store, and 512 KiB including the reserve | The node exits |

### Coordinators

Two of the three coordinators must run for failover, rejoin and new moves. Reads, writes and running moves need none.

**An election.** Before a rebuilt member counts, the other two must have reported to the coordinators. An election keeps those reports if two coordinators
have kept running. With `--zookeeper` it does not, so do not run those coordinators on the hosts of storage nodes.

**A blocked disk.** When a sync has taken 2 s, the coordinator leaves the ensemble, and the other two continue. It stays if they are not
both running with syncs below 1 s. `problems` names the disk, and the coordinator returns 3 s after the disk works again.

**A partition.** The elected coordinator resigns after about 7 s if another one reaches two members in more groups.

**New addresses.** Every process learns the current addresses when it connects to a coordinator, and uses them after a restart with the same
`--coordinator` and the same address of its own. Servers keep them in the data directory. The command line, and a router without
`--data-dir`, keep them in `$XDG_CACHE_HOME/shardgate` or `~/.cache/shardgate`, and still try the configured addresses first.

A process refuses a coordinator at a retired address if that one does not know the other addresses too. A process that has never reached
the cluster has only its command line, so update that before you give two retired addresses to a copy or to another cluster.

### Clocks

Clocks decide only which UUIDv7 request IDs a shard refuses. The runbook is Wrong clocks.

| Wrong clocks | Effect on a sender whose clock is right |
|---|---|
| Any number of members and routers, for up to ten minutes | None |
| One member of a group, or routers, for longer | None |
| Two members of a group are ahead for longer | None, except that a shard whose primary has seen no write can answer `REQIDEXPIRED` for a tenth of the retention |
| Two members of a group are over an hour behind for longer | `ERR the request ID is too far in the future` |
| Two members and the routers are ahead by more than the retention for longer | `REQIDEXPIRED`, possibly after the correction too |

The first row has one exception. If all reachable members and the router *start* with the same wrong time, a shard knows only the time of its
own last writes. One that has had none, or none in the last hour while those clocks and the coordinator's are behind, can refuse correct IDs until one member's clock is corrected, and for up to a tenth of the retention more.

A group frees no request records, and accepts the IDs that have aged during its downtime, until two of its members have run for ten minutes without a clock step, or while all of its writes come
from routers whose clocks are far behind.

## Moves and placement

### The freeze

Writes wait during the freeze; they do not fail. It lasts from the last write that the source admits until it hears of the target's first
commit. `--max-freeze` is its budget, 50 ms by default.

1. The move waits until the target has caught up and has loaded the active players.
2. It switches as soon as it predicts a freeze within the budget. The target's recent commits must have taken at most 40% of the budget.
3. If that does not happen within 20 s, the move aborts and the shard stays. A burst of writes pauses this time, but does not restart it.

Three kinds of move switch anyway in step 3, because the shard has to leave: those of `group drain`, of `pool bind`, and of the balancer
from a group that is short of disk space.

The budget excludes what a write would also take without a move: the round trip between the two primaries, and the source's median commit
time. Between regions that are 80 ms apart, a freeze of 83 ms is therefore within it. A router beside either group does not notice that
freeze, because a redirected write travels while the notice of the switch does.

A node or link that stalls during the switch can lengthen any freeze. If the two primaries cannot reach each other, the coordinator relays the switch within about 0.5 s.
After every miss, the completed move has a reason in `move list`, and
`ShardgateLongFreeze` fires.

### The copy

The **copy rate** starts at 150 MB/s, and stays between 32 MB/s and 1 GB/s. `--copy-rate` sets a fixed limit instead.

- Every 100 ms, the rate falls by 15% if commits were slow, and otherwise rises by 4%. A move uses the lower rate of its two groups.
- Commits are slow above 1.2 times the baseline plus 0.5 ms. The baseline is the 90th percentile of the last 256 intervals without a copy,
  and at most the slowest of the last 32. An isolated slow interval does not count. Every interval does while a primary's compactions are behind.
- Latency that persists at the minimum rate becomes the new baseline.

The files go from a source follower to one target follower, then to the other, and then to the target's primary. Each member relays a chunk
from memory once it has written it, at up to 1.25 times the rate, and verifies each file from its own disk. All three install the copy when none needs a relay,
unless a [further round](copy-rounds.md) follows.

| Event | Reaction |
|---|---|
| The source follower lags, and does not catch up within 15 ms plus 2 s per GB above 64 MiB, at most 7 s | The other follower is asked, and then the primary |
| A relay is silent for 0.5 s, fails or is slow | Its receiver continues from an earlier member of the chain, and keeps what it has |
| The source follower fails, or the copy from it keeps failing for 5 s without advancing | Another member creates a checkpoint. Table files that both checkpoints have are kept |
| The source follower is slow for longer than repeating the copy would take | The same, if that saves 20 s. If the next sender is about as slow, the link is the limit, and it stays |
| A target member restarts | It verifies its complete table files again, and copies the rest |

A sender is slow if the receiver mostly waits for it during 5 s, and gets under half of the rate limit and under 75 MB/s.

### The catch-up

The catch-up yields to the players. It slows down while either group's commits take more than about twice as long as before it, and
never exceeds its last rate by more than 15% in 25 ms. It runs at twice the write rate or more, except in an *overload*: while the source's writes or the target's commits take over 20 ms
and four times their usual latency, or while a store's compactions are behind. With writes above 16 MiB/s, an ordinary move then pauses. `--catch-up-rate` sets
a fixed limit instead. If the backlog does not shrink for 20 s, or at the [deadline](copy-rounds.md#every-move-ends), the move aborts and names the shard's write rate.

If the shard's writes keep arriving at more than 80% of the bytes per second that the target imports, the source **throttles** them in steps
to 60% of that rate. `move status` shows the limit. That helps only against clients that wait for their replies, such as a batch job.

| Move | A write beyond the limit | The throttle ends for the rest of the move |
|---|---|---|
| Ordinary | Waits for at most half of the freeze budget, and is never refused | If the writes have not slowed down after 3 s |
| With `--catch-up-rate`, or one that must switch anyway | Waits for at most 20% of the freeze budget, or is refused, for at most 3 s. A `CALL` then gets `TRYAGAIN`; for another command the router retries | Also once retried writes have accumulated for 0.6 s |

An ordinary move gets no throttle if it will catch up within 20 s, or if the target imports under 40% of the write rate.

### When it moves a shard

| Reason, by priority | Starts | Ends |
|---|---|---|
| Disk space | For 20 s, a member has had less than twice the free space at which it refuses writes | Above that |
| Load | A group's sustained load is above 1.2 times the mean, and its latest load confirms that | At 1.1 times the mean, or when no move helps |
| Uneven shards | For the persistence period, two groups' sizes have differed by a quarter of the mean, and by 1.75 shards. A shard counts as at least 64 MiB. | At a tenth of the mean, or when the target's load would exceed 1.1 times the mean. A very low load sets no limit. |

Each region is balanced by itself, and so are the groups without a region. A shard changes regions only for one reason, which comes
first: for the persistence period, routers with that `--region` have sent at least 60% of its requests, and its pool is not
bound. A quiet shard needs a larger share or more time.

Load is reads plus writes per second. A change of it counts once it has lasted for the **persistence period**: four times the
duration of one shard's copy at 60 MB/s. Up to eight extra requests for each key that `SCAN` returns are not counted, so an export moves nothing.

| Typical shard | Persistence period | A group's load is too low to balance below |
|---|---|---|
| Up to 14 MB | 18 s | 50 operations/s |
| 270 MB | 18 s | 915 operations/s |
| 23 GB | 26 minutes | 915 operations/s |

- A target is healthy, is not draining, has the file descriptors, and keeps three times the free space at which it refuses writes.
- A group takes part in at most two moves at once, and a host in `--max-copies-per-host` moves and rebuilds. A shard stays for one persistence period after any move or abort.
- After a coordinator failover, only moves for disk space start until the load has been measured for a little over one period.
- Load that is present for less than half of the time does not count. Move such a shard yourself, and pin it.

### Automatic splits

They need `balancer on`, and skip pinned shards.

| The balancer splits | When |
|---|---|
| The busiest shard of an overloaded group | No move helps, and the shard has over a tenth of a group's mean load. It stops if three splits have left 80% of the load in one shard. |
| A group's largest shard | It has 16 GiB, or 1 GiB while its region has fewer than 16 shards for each group |
| A shard of any size | The cluster and its region have fewer shards than groups |

### Primaries

A new group's first primary is in the zone with the fewest. When one zone has two primaries more than another, as after an outage, the
coordinator switches one over. It also switches away from a primary that is alone in its region if the other two members share one.

| Rule | Default |
|---|---|
| The group has been healthy, without a new term, a stall or low disk space, for `--spread-after`, and has no running move | 1 minute |
| That time doubles with each attempt in the group, up to 64 times. It is reset after 128 times `--spread-after` without an incident. | |
| The cluster makes one such switchover in a sixth of `--spread-after`, and at most one in 2 s | Every 10 s |
| A zone gets no primary while a member in it is marked unfit, as when routers cannot reach it | |

A primary that you chose with `group switchover` stays, and no other group's primary takes over the vacated share of the zone. That ends
when the former primary restarts, or when another member becomes primary. `status` shows the primaries by zone, and why a switchover waits.

### Reads

A router prefers a follower in its zone, and then one in its region. The preference falls to zero as that follower's event loop goes from
50% to 80% busy. Within a region it also ends while the router has 16 more unanswered reads there than on the other follower.

A read that would go to another region goes to a primary in the router's region instead. That preference falls to zero between 30% and 60%.

## Requests

### Memory and cores

| Option | Default | Meaning |
|---|---|---|
| `--memory SIZE` | 1/8 of the machine: at least 256 MiB, and at most 4 GiB for a storage node and 1 GiB otherwise | The memory that sizes the heap and caches. Set it in production. A process refuses more than its machine's or container's limit. |
| `--cores N` | the machine's, at most 8 | Sizes the thread pools |

Half of `--memory` is the heap limit, which is at least 320 MiB. A storage node's heap is at most 288 MiB plus an eighth of `--memory`, and
RocksDB gets 32 MiB plus a twentieth. The JVM's code, buffers and `malloc` are allowed 368 MiB plus a thirty-second. The record cache gets the
rest: 0.12 of 1 GiB, 0.9 of 2 GiB, and 18.4 of 24 GiB. Size it for 1.4 times the active players' data; a smaller one keeps pages compressed,
which costs CPU time. These are sizes of caches, not an enforced
limit on the process, and a busy storage node with less than 1 GiB can exceed its `--memory`; see also the
known issues. Leave some of the machine's memory to the page cache.

| `--memory` | Collector | Heap |
|---|---|---|
| 768 MiB or more | ZGC, for short pauses | Committed at startup if `--memory` is given |
| less | Serial, for a small footprint and no idle threads | Starts at 64 MiB and grows on demand |

`cluster up` takes a quarter of the machine's available memory, or up to three quarters if there are many processes. Each
coordinator gets 256 MiB. A router gets one share of the rest and a storage node three; a share is between 96 MiB and
1 GiB. Routers get at least 768 MiB if the storage nodes then still have that much. `cluster up --memory SIZE` sets the
total and lifts the upper bound. A cluster that does not fit, or that has more than
32 processes per core, is refused before anything starts.

With more than two processes per core, `cluster up` turns the optimizing compiler off. The cluster then serves a high load from its
first seconds, but its peak throughput is less than half. For a long benchmark, set
`SHARDGATE_JVM_OPTIONS=-XX:TieredStopAtLevel=4`.

### Event loops

Below saturation, most CPU time goes to waking threads. A router's event loop with at least 500 requests/s therefore holds small requests
until the next multiple of `--batch-interval` on the wall clock, so that those of all routers share each wake-up and log sync. A busier loop
uses a shorter interval. Followers take alternate batches of reads. Replies are never held, and a node's refusal releases the batch.

Every 4 s, routers measure their rate for 200 ms without batching. A loop holds nothing until the next measurement if over a third of its
requests are writes, if more than eight arrive together on average, or once its rate has clearly fallen by more than 15%, as it does when
clients wait for each reply. It also holds nothing for 2 s after a response from a moving shard.

A router with at least 32 connections moves the unpipelined ones, while they are idle, to as few loops as stay below about 90% busy.

Event loops and log threads ask for a short time slice, with which Linux 6.12 or later runs them ahead of background threads.

### Where requests wait

Requests wait where they can be reordered or refused, and not in socket buffers. The limits derive from four quantities in `AdmissionLimits`.
Only a `CALL` fails when it is refused. The router repeats any other command.

| Queue | Protects | Refuses |
|---|---|---|
| Java client, `BulkReadQueue` | Whatever limits its bulk reads; see the client | Shortly before the call timeout |
| Router, `MultiplexedCalls` | Timeouts: it keeps calls from waiting in the socket | At once, without credit or while the input is older than a fifth of the request timeout |
| Router, `CommandPipeline` | Memory. This is the exception: the router stops reading an ordered pipeline | No |
| Router, `PendingWriteQueue` | A primary: 4 MiB of ordered writes from 32 KiB | No |
| Router, `BulkReadWindow` | Its event loop | After half of the request timeout |
| Router, `ConcurrencyLimit` | A node that refuses requests, or needs 400 ms for each. A quarter more is reserved for small flows | A read at once, a write after half of the timeout |
| Storage node, `AdmissionQueue` | Its event loop, so replication never waits for requests. It also keeps a job from making commits large | Once the queue has been long for 300 ms: reads after 50 ms, writes after 750 ms |
| Storage node, `WorkerQueues` | The disk and the worker threads. One scan runs at a time, with shorter pages if many wait | After 500 ms, or once a long queue has waited 100 ms |
| Primary, `LargeWriteWindow` | The log, so that a small write commits behind few bytes | After 750 ms, unless the write has started |

A router with fewer than 128 unanswered requests for a group resends one that a node refuses after a wait of 300 ms or more. It does not
resend a bulk write, or a write in the second half of its timeout.

A primary refuses reads while its event loop is more than 85% busy.

Hundreds of routers react to one slow group at once, so each adds little to its load:

- While writes wait, a router asks the members for their roles once for every 16 new requests, or once a second.
- A member that is silent for 100 ms loses its reads to the others. If it still answers first, all are slow, and the router waits 600 ms instead.
- A responsive member loses a read after 600 ms, or after 4.8 s if its arguments and expected reply reach 4 MiB and at least 9.6 s of its timeout remain.
- After a coordinator election, a router sends checksums of 64 buckets of its routes, and gets only the buckets that differ.

### Router memory

A router reads input, and requests a reply, only with **credit** for those bytes. Each connection owns 8 KiB, so a small command never
waits for memory. All other credit comes from one pool, a quarter of `--memory`. The requests for one group get only a part of the pool,
so a group that is down leaves the rest to the others. The writes that wait for such a group cannot take the last sixteenth of the commands' credit.

| Without credit | Result |
|---|---|
| An ordered command | It waits, and so does the input behind it. One connection at a time may exceed the pool by one command, so every command finishes. |
| A `CALL` | It gets `TRYAGAIN` at once. Waiting commands leave 3/16 of the pool to calls, and no connection gets all of that. |
| A reply that is larger than predicted | The router discards it, and requests it again with credit; a write then returns its stored reply. A `CALL` fails instead. |

While others need credit, the router closes the largest holder that has neither read nor sent for a second, and logs `Closing client`. That
client may resend its plain writes, so read the replies of a long pipeline while you send it, and send a large transaction at once.

### Large requests

| Where | Above | Handling |
|---|---|---|
| Java client | 128 KiB | The request has its own connection and thread. A reply comes in fragments. |
| Router | 8,192 arguments; a RESP2 reply of 256 KiB | A worker thread checks the command, or converts the reply if it needs that |
| Between processes | 128 KiB | The message goes in fragments of 64 KiB, which small messages overtake |
| Storage node | 4 MiB of records read or of reply, or 512 KiB for `HSCAN`, `HKEYS` and `HVALS`; 64 KiB of arguments of a read | The command runs on a worker thread |
| Primary | 32 KiB of arguments | The write executes on a worker thread |
| Primary | A value of 256 KiB | The value is logged first, in chunks of 128 KiB, between other writes |

No key refers to those chunks until the write's own small entry, so the write stays atomic. The primary frees the chunks of a write that has failed.
After 300 ms, the remaining steps of a write are no longer paced. Its chunks then follow at one a millisecond, also on a slow event loop.

Worker threads admit 64 commands of up to 5 MiB and 100 ms of CPU time, three of up to 9 MiB and 200 ms, one beyond that, and one scan of all keys.
The size is the largest of what a command loads, its reply and changes, and half of the bytes that it processes, repetitions included. A command that
exceeds its class starts again in the next, and the last has no time limit. This bounds a node's memory, and leaves threads for logins.

A node also limits the total size of its unanswered requests of 1 to 16 KiB, and separately that of larger ones.
Once writes have waited 300 ms for a slow write of their hash tag, all but 32 of them are refused.

Large requests still delay small ones in these cases:

- A write of many small values is one log entry, so the group's later writes wait for its transfer and sync.
- A large write executes again, while its shard's other writes wait, if a row that it read has changed meanwhile.
- Beyond 24 MiB of unsent large messages, a process sends them whole. Messages that each exceed 24 MiB have a separate limit, a sixteenth of
  the heap.
- A process with less than 768 MiB of `--memory` stops for garbage collection, and large values make that frequent. Give routers at least
  that much.

### Closes and stalls

Writes that a router has received before the client's close all run, in order, unless the connection stalls. A **stall** is a pause of the
router, or a wait of any one of the connection's commands, for about half a second or more, also behind replies that the client does not read.
Shorter waits behind slowly read replies add up. A stall covers everything that the client has sent
until its end, because that client may have repeated its writes elsewhere, and written newer values.

| A write that waited during a stall | Outcome |
|---|---|
| Plain, and its client has closed the connection or its sending side | It is dropped, with `ERR` |
| Plain, and its client is still connected | It runs, typically within 50 ms after the stall. |
| With a request ID | It runs, unless an earlier write on its slot was dropped |

Once a closed connection has made no progress for `--request-timeout`, nothing is sent for it any more, even with a request ID.

A `CALL` without a request ID counts as plain. The close may be behind unread input, so after a stall the writes wait until the router has read that input,
or more than the kernels can buffer. If neither memory nor a temporary file permits that, the oldest write gets `CLUSTERDOWN` or `TIMEOUT`.

The router also tells a primary that is still executing the write. A write that was logged before the close became known there cannot be undone,
but it precedes the newer ones. A slow plain write also stalls each time that a newer write of its key overtakes it on the primary,
unless both are a single `HSET`, `HMSET` or `HINCRBY`, of different fields.

If the link from the router to the primary takes as long as a stall, a plain write is sent twice, and runs only if no other write to its keys came between.

A shorter stall, or a delay between the client and the router, is not detected.
Where a late write matters, guard it with `REQUIREVERSION`, or
repeat it with its request ID until it is answered before you write a newer value.

Read the replies before you close. A reply to a closed socket resets the connection, and the client's kernel then discards what it has not sent.
The router therefore withholds its first replies for up to 400 ms while a pipeline of 8 KiB or more with a write is still arriving.

### Connection limits

| Condition | Result |
|---|---|
| A value or request above its limit | `TOOLARGE` as soon as the header arrives. The rest is discarded, and the connection stays open. |
| A declared length above 512 MiB, over 1,048,576 arguments, or an inline command above 64 KiB | `TOOLARGE`, then closed. After a plain write in the same pipeline, up to 2 GiB are discarded instead. |
| A malformed frame | `ERR Protocol error`, then closed |
| Before authentication: a request of over 10 arguments or 16 KiB, or 4 KiB if memory is short; over 64 commands or 32 KiB in total; no valid password within 30 s | Closed |
| The queued commands and watched keys of a transaction exceed 16 MiB | `TOOLARGE`, then `EXECABORT` |
| 32 commands waiting for a slot; about 16 MiB of requests and expected replies; 1,024 unanswered commands, or fewer on a busy router | The router takes up no further command until some complete |
| 1 MiB of replies is waiting for the client | The same, while its requests are buffered. Closed if the client reads nothing for 10 s, unless its pipeline has a plain write. |
| Those requests exceed the pipeline limit, and the client reads nothing for 1 s | Each remaining command gets `TOOLARGE`. Closed after the last reply. |
| The router's memory is in use | A large ordered command waits. A `CALL` gets `TRYAGAIN`, or `TIMEOUT` if it is a write whose reply does not fit. |
| Others need memory, and a client that holds some has neither read nor sent for 1 s | Closed without a reply. It may hold unread replies, a part of a request, or an open transaction. |
| 10,000 connections; with TLS and less than 768 MiB of `--memory`, about 8,500 | A new one replaces the oldest unauthenticated one, or else gets `ERR max number of clients reached` |

On `SIGTERM` a router stops accepting connections, and closes each one between two pipelines and outside a transaction. If a
connection stays busy for one `--request-timeout`, the router answers the commands that it has received, and closes it. Only after 10 s
without a reply, or 10 minutes in all, does it close the connection without answering the rest.

### Bursts of logins

The client learns which reads have large replies, and sends only as many at a time as keep their latency low. The others wait in the
client, oldest first, and do not delay small calls.

If their wait keeps growing past half of the call timeout, new reads go first, so latency is normal as soon as the load is. The older reads get the
capacity that is left, and fail with `TRYAGAIN` shortly before their timeout. With `setRefusalRetried(false)` they fail after 750 ms. A batch
job should keep no more calls unfinished than it completes in a few seconds.

Submit logins with a `Callback`. A future that has waited for seconds is in the old generation, and retains its reply until
that is collected. In a burst, this can halve the goodput.

Such reads of a shard that refuses them wait apart, so they delay no other shard. The client sends the least refused one as a probe, at most every 300 ms, and
the rest when one is answered. Each I/O thread's probes ask for about 20 MiB/s at most.

### Retries of the Java client

The client retries `TRYAGAIN`, `TIMEOUT` and lost connections with the same request ID until the call timeout. A router
that is killed or drained costs a retry; one that is paused delays the calls it holds by the router timeout. One that has refused every
call for that long is replaced by an unused one, or else gets only one call in 30 s.
After a burst of 4,096, each I/O thread retries one refused call for every four answered ones, plus 5,000 a second. An answered retry does not count.

### Unauthenticated connections

At a port's limit of unauthenticated connections, a new one displaces the oldest of the host that has the most.

| Port | Limit | Time for each |
|---|---|---|
| HTTP | 48 | 30 s |
| Internal protocol and checkpoint files | One for each 512 KiB of heap; 128 to 4,096 | 5 s |
| A coordinator's P+2 | 8, checked every 50 ms | 5 s |
| The same, during the TLS handshake | 128 | 1.6 s |
| A coordinator's P+3, P+4 and P+5 | 128 | 5 s |

## Required figures of the bench scenarios

Each one checks its history, and prints its required figures and targets as met or missed. `lag-spike` and
`stale-routers` need a cluster with `--enable-fault-injection`.

| Command | What it does | Required |
|---|---|---|
| `bench hot-shard` | 8,000 purchases/s on one shard, and `--background-rate` on the others, through `--move-count` (200) moves | Every move completes, no error or retry, no write slower than `--max-freeze`, and the limits below |
| `bench real-players` | Six phases (`--phase`): the mix at saturation for `--duration`; then for up to 20 s each, purchases at saturation, the mix at 6,400/s, 100 logins/s of active and of cold players, and cold logins at saturation. Takes `--moves`. | No error; a cold login takes at most 2 ms of CPU; tables are at most a third of the data |
| `bench active-set` | Saturation with real players, of whom 0.5, 1, 2, 4 and 8 times `--active-players` are logged in (`--phase 0.5x,8x`). Reports CPU and disk reads per operation. | No error |
| `bench cold-shard` | Requests go to all real players of one shard, cached or not: the mix at 6,400/s, then 8,000 purchases/s, then a move under that load | No error; the move completes, and no write takes over 100 ms in it or in the next 3 s |
| `bench login-burst` | Measures the capacity for logins; then offers 60% of it, 3.5 times it and 60% again, beside 100 purchases/s | Goodput of 80% of capacity throughout; no failed purchase; p99 within twice the earlier one from 2 s after the burst |
| `bench overload` | Measures the capacity for the game's mix; then offers 60% of it, 3 times it and 60% again. Use it with `--resend-after`, and an `--operation-timeout` below the 2 s of recovery. | Goodput of 80% of capacity throughout; from 2 s after the burst, no error and a p99 within twice the earlier one |
| `bench scan-flood` | 100 logins/s while 64, then 256 connections repeat `SCAN 0 MATCH *:banned COUNT 10000` | Login p50 within 3 times that without scans |
| `bench batch-job` | A second client loads and changes all players, with 256 requests in flight | Small requests' p99 within 3 times that without the job, which keeps half of its rate |
| `bench hash-churn` | Reads a hash of 100 fields after 100,000 others came and went | At most 1.5 times as slow as an untouched hash |
| `bench trades` | Purchases and trades of 100,000 players, in closed loops and at `--rate`; then 200 players on one guild bank. `--moves` adds phases with moves. | Gold and items are conserved. Targets: 2.5 times a purchase's latency, and 6 times its CPU |
| `bench key-listing` | Scans `{tag}:*` in a slot of 2,441 players | One call |
| `bench mass-deletion` | Deletes 90% of the real players of an otherwise empty cluster while the others play. Needs `--monitor`. | After 90 s, tables are at most twice the kept players' share |
| `bench stale-routers` | Half of the routers get no traffic and no map updates during one move, several moves, a move back and a planned change of primary; then they get purchases | Each is refused, and recovers in at most one extra hop for each missed change |
| `bench lag-spike` | `--sessions` (2 million) each get a token; half of the reads follow the session's own purchase within a second. Runs without lag, then with 5 s of apply delay, of receive delay, and of both during moves | Primaries serve at most 10% of reads |
| `bench failover` | 20,000 operations/s, half of them on the first group of a local cluster. After 30 s of warm-up, `--trial-count` (5) times each, it does nothing (a control, which shows the machine's noise), switches that group's primary over, pauses its semi-synchronous follower, pauses its primary, and kills and restarts its primary. Each trial has 3 s before the fault and 3 s with it. | The group's longest write gap is at most 0.3 s, 1.5 s and 0.5 s for the three faults. With real players, its p99 from 1 s after a kill is within twice that before. Targets: 50 ms for a switchover, and the other groups' p99 in the worst and the median trial within 1.2 times that before the fault. |
| `bench balancer` | Shifts half of the load to players on a quarter of the groups, turns the balancer on, and waits for 30 s without a move | The busiest group has at most 1.25 times the mean load, no further move, no error |
| `bench wide` | Times every command and some large requests through a RESP connection and through the Java client, and the game workload beside each `--case`. Each second of a case is followed by one without it, reported as `game (control)` | Every reply is right |

With `--kill` on a local cluster, `stale-routers` adds rounds with a killed primary and killed coordinators, and
`lag-spike` adds phases with the semi-synchronous followers killed. `lag-spike --spike-rate N --no-retry-refused` adds an
overload to each mode of lag. scenarios.md has the figures.

### Moves and their controls

In `hot-shard`, a move's window includes time after its switch (`--after-switch`): as long as the move took, from 2 to 10 s.
After the first ten moves, one that took under 2 s gets 0.3 s. An equally long control window without a move follows.

| Figure of the hot shard | Small players: required, target | Real players: required, target |
|---|---|---|
| Slowest write of all windows | 18, 12 ms | 40, 15 ms |
| Median of each window's slowest write, against the controls | 1.25, 1.1 | |
| Slowest write of the first ten windows, against their controls | 2, 1.2 | |
| Write p99 of all windows | | 10, 4 ms |
| Write p99 of the worst phase, against the controls | | 1.25, 1.1 |
| Read p99 in the 2 s after the switch, against before the move | | 1.25, 1.1 |
| Bytes copied over the duration of the moves | | 100, 250 MB/s |
| Longest move, with `--lag` | 1, 0.15 s | |

- The phases are the copy, the catch-up, 1 s on each side of the switch, and the time after it. The end of the copy is known only
  to 0.5 s, so a shorter move counts as all copy.
- The shard also takes 1,000 reads/s; with real players, 4,000 reads/s and 30 logins/s.
- Request records make a hot shard grow. Without `--shard` and `--shard-size`, the load of small players therefore continues on
  another shard after every 25 moves.

`--shard-size 8GB` preloads the shard, and `--value-size 16KB` adds a value to each purchase. To test
convergence, limit the change log with `--catch-up-rate` and add `--no-retry-refused`: refused writes are then reported
as a share, and the latency covers admitted writes.
