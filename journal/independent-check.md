# Independent check of the promises

## Problem

`bench` and `verify` were written together with the product, so one misunderstanding could hide in both. The simulator
models neither threads nor memory. `tools/promise_check` is a second client and checker, written from the interface and
the docs before reading the storage code. Its README lists the promises and their rules.

## Choices

- **A counter and a ledger for each player**, instead of a general linearizability search. The counter gives the order, so
  checking is a sort. The ledger shows whether a write with an unknown outcome, or a `TRYAGAIN`, was applied.
- **One network namespace for each process.** Port filters cannot tell which process opened a loopback connection. A
  static neighbor entry with an unused MAC address drops one direction of one link silently. This also exercises the
  deployment commands and the secrets.
- Unit tests seed 36 violations. As a test of the whole chain, a build whose replicas skip the token comparison ran for
  one minute: 22 "read older than its token" and 67 "pipeline out of order".

## Runs

All ran on 12 cores that other builds and tests oversubscribed four to six times, at 250 to 650 attempts/s.

| Seed | Commit | Minutes | Groups, shards | Attempts | Completed moves | Faults | Errors without a fault | Other violations |
|---|---|---|---|---|---|---|---|---|
| 1 | 96a44ef | 3 | 2, 16 | 67,884 | 26 | 37 | 20 | 0 |
| 2 | 96a44ef | 4 | 2, 128 | 60,124 | 24 | 37 | 19 | 0 |
| 3 | e56a7c6 | 5 | 2, 6 | 98,535 | 30 | 53 | 108 | 0 |
| 4 | e56a7c6 | 5 | 3, 24 | 93,066 | 27 | 52 | 194 | 0 |
| 5 | b0c725e | 4 | 2, 12 | 154,774 | 51 | 58 | 0 | 0 |

Seeds 1 to 4 failed the rule "a move alone causes no error". In seed 3 the errors began 9 s before the first move, and
writes took 1 to 2.5 s. The same load on a `cluster up` cluster had no error in 20 s, without moves or with six. The driver
had started all nodes in one session, and Linux's autogroup scheduling gives a session the CPU share of one busy process;
`cluster up` uses `setsid`. From seed 5 the driver does too. The rule, its 20 s and the load are unchanged.
A first start of seed 5 was stopped after 45 s, unchecked, to make that change.

Independent draws never chose "isolate with router" in seeds 1 to 4, so faults are now drawn without replacement.

### Independent review of the two changes

| Change | Verdict |
|---|---|
| One session for each node | As strict. The checker, the client and the load have not changed since their first commit, and the nodes now start as under `cluster up`. The check no longer starves the servers by accident, which had exposed finding 2. |
| Faults drawn without replacement | **Weaker in one respect.** "Old disk" had been listed twice, and the change dropped the second entry; its double weight is restored. The kinds, durations and intervals are the same. A kind can now repeat only across two rounds. |

Two of the failed seeds were then repeated, with their group and shard counts and the restored weight. A seed now draws
other faults than before, but the rule that failed covers only the first 20 s, which have none.

| Seed | Commit | Minutes | Groups, shards | Attempts | Completed moves | Faults | Errors without a fault | Other violations |
|---|---|---|---|---|---|---|---|---|
| 3 | 5b508e7 | 5 | 2, 6 | 206,305 | 59 | 68 | 0 | 0 |
| 4 | 5b508e7 | 5 | 3, 24 | 192,887 | 63 | 86 | 0 | 0 |

The product had changed too, including a fix for finding 2, so these runs do not show which change removed the errors.

## Findings

1. **Legal requests stop storage nodes with `OutOfMemoryError`** (96a44ef). Queues are bounded by count, not by bytes. With
   a 320 MiB heap, one `HGETALL` of 56 MiB after a few 8 MiB writes stopped a follower. With a 1.5 GiB heap, eight
   concurrent transactions that each write and return that hash did. In the second case the node was restarted and
   rejoined.
2. **Reads are shed without a queue.** A starved primary counts as more than 85% busy and refuses. If the followers are
   behind or slow, the router answers `TRYAGAIN` at once: seen after 180 ms of a 1,500 ms timeout.
3. **A snapshot copies one shard at a time**, and one missing moved-in store causes a whole snapshot: 33 s for 62 almost
   empty shards in seed 2.
4. **The wire format changed without its version.** A node of e56a7c6 in a cluster of 96a44ef exited with
   `count=-1 exceeds readableBytes=205`.
5. **Freezes exceed 50 ms on busy CPUs**: 52 to 65 ms in 6 of 16 moves whose freeze was printed.

## Suspicions that were wrong

| Suspicion | Result |
|---|---|
| A move copies a damaged SST file to all three targets, and the source then deletes the good copies | The targets verify block checksums. The exporter quarantined its files, and the move completed with the right data. |
| A missing SST file makes a node fail at every start | It quarantines its files and rejoins |
| Old or empty disks on all three coordinators bring back an old map or reuse a move ID | The map and the move IDs were restored from the groups |
| A token from history lost in a forced recovery becomes valid after new writes or a move | It stays `BADTOKEN` |
| A prefetch pins an uncommitted sequence, so the apply step passes the commit index | By reading: it pins the committed one |

## Final check of the first round

All runs were on cloud virtual machines, and none was repeated except where stated. 4af04fd is bebc64d with the fix of the
one violation below. A `*` marks the build of bebc64d with that one class replaced.

### Simulator

| Commit | First seed | Seeds | Failed |
|---|---|---|---|
| d6879d0 | 1,000,000 | 100,000 | 0 |
| 066bcd9 | 3,000,000 | 37,500 | 0 |
| bebc64d | 2,000,000 | 100,000 | **2** (`RequestIdRetention`: 2048480 and 2096657) |
| 4af04fd* | 2,000,000, repeated | 100,000 | 0 |
| 4af04fd* | 4,000,000 | 100,000 | 0 |
| 4af04fd | 5,000,000 | 100,000 | 0 |

**One wrong clock could expire current request IDs.** A follower that has just ended its session can answer a probe with
`sessionId=0`. The primary's link to a member without a session also used 0, so the link of the *other* follower, which
was down, accepted the acknowledgement and its clock. One clock then counted as two of three, and the watermark, which
never goes back, advanced by 11.7 hours in one seed: the shard refused every UUIDv7 ID. No write was lost or repeated,
since such an acknowledgement has `durableIndex=0`. The bug was already in d6879d0, where 100,000 seeds missed it. A link
without a session now accepts no acknowledgement and no read index request. `FailoverRuleTest` fails without that.

### Independent checker

| Mode | Commit | Seeds | Minutes each | Attempts | Completed moves | Faults | Violations |
|---|---|---|---|---|---|---|---|
| `local` | d6879d0 | 101 to 104 | 7 | 1,529,019 | 608 | 485 | 0 |
| `local` | d6879d0 | 105 to 112 | 10 | 4,115,595 | 1,610 | 1,387 | 0 |
| `local` | 066bcd9 | 121 to 123 | 6 | 1,040,114 | 421 | 338 | 0 |
| `local` | bebc64d | 131 to 138 | 8 | 3,479,497 | 1,302 | 1,134 | 0 |
| `local` | bebc64d | 139, 140 | 10 | 1,045,644 | 509 | 398 | 0 |
| `local` | 4af04fd* | 141 to 148 | 4 | 1,749,404 | 543 | 509 | 0 |
| `remote` | d6879d0 | 201 | 6 | 397,965 | 190 | 19 | 0 |
| `remote` | 066bcd9 | 202 | 8 | 537,910 | 209 | 38 | 0 |
| `remote` | bebc64d | 203 | 9 | 573,196 | 230 | 46 | 0 |

`local` ran on 8 cores, with 2 groups and 6, 16 or 128 shards, or 3 groups and 24 shards. For `remote`, 3 coordinators,
2 groups, 2 routers and the checker each had their own machine, and two loops of moves and one of lag ran throughout. The
faults were kills, pauses, two-way and one-way partitions, old and empty disks, and power loss on one machine or on all
11 servers at once (12 times). Neither `remote` nor the soak was repeated after the fix.

### Soak

A local cluster on 8 cores: 2 groups, 2 routers, 1 GiB for each storage node, retention 1 minute. The load was
`bench --rate 6000 --write-share 0.5 --value-size 2KB --moves`, with UUIDv7 IDs. A random process was killed and restarted,
or paused, every 15 s or so. One process of each set was only paused, because a restart would hide a leak.

| Commit | Minutes | Operations | Kills, pauses | Moves completed, aborted | Client errors | Violations (`verify`) |
|---|---|---|---|---|---|---|
| d6879d0 | 30 | 10,856,282 | 50, 80 | 6,272, 3 | 0 | 0 |
| 066bcd9 | 20 | 7,298,800 | 30, 56 | 4,519, 2 | 0 | 0 |
| bebc64d | 11 | 4,144,040 | 18, 32 | 2,947, 1 | 0 | 0 |

Each abort named a target member that did not answer. The longest freeze was 61 ms. These are the processes of the
30-minute run that were never killed; the heap is the lowest sample, and the others are medians.

| Process | Figure | Minutes 0–5 | 5–10 | 10–15 | 15–20 | 20–25 | 25–30 |
|---|---|---|---|---|---|---|---|
| storage-0-0 | Heap, MiB | 162 | 160 | 150 | 158 | 142 | 144 |
| | RSS, MiB | 1,060 | 1,095 | 1,107 | 1,130 | 1,134 | 1,161 |
| | Descriptors | 158 | 163 | 164 | 170 | 170 | 170 |
| | Disk, MiB | 329 | 333 | 349 | 447 | 446 | 574 |
| storage-1-0 | Heap, MiB | 142 | 148 | 144 | 152 | 138 | 146 |
| | RSS, MiB | 1,070 | 1,111 | 1,129 | 1,132 | 1,134 | 1,136 |
| | Descriptors | 160 | 167 | 165 | 162 | 163 | 163 |
| | Disk, MiB | 443 | 577 | 577 | 576 | 577 | 609 |
| router-0 | Heap, MiB | 8 | 12 | 14 | 14 | 17 | 18 |
| | RSS, MiB | 171 | 177 | 180 | 185 | 186 | 189 |
| coordinator-0 | RSS, MiB | 181 | 208 | 209 | 210 | 213 | 216 |
| | Disk, MiB | 1 | 3 | 5 | 7 | 9 | 8 |

The storage heap and all descriptor counts are flat. **The rest is not strictly flat.** Group 0's disk use rose in steps,
and reached the level of the 512 MiB log limit only in the last five minutes; in the two shorter runs both groups reached
it within ten minutes and stayed at 570 to 625 MiB. Storage RSS rose by 1 to 3 MiB a minute after minute 5, and exceeds
`--memory` by about 13%. The router's lowest heap sample rose by 0.4 MiB a minute. No full collection was forced, so this
run cannot tell promoted garbage from a leak.

### Fuzz tests

All pass on d6879d0 and on 4af04fd, with a 512 MiB heap; the longer runs were on d6879d0. The first two tests had no cap
on time or heap before 0f9560c.

| Target | Test | Inputs | Caps |
|---|---|---|---|
| RESP parser | `RespRequestParserTest` | 30,000 | 120 s, 512 MiB heap, 2,000 buffered bytes |
| Token decoder | `SessionTokenTest` | 50,000 | 120 s, 512 MiB heap |
| Frame decoder | `FrameDecoderTest` | 50,000; then 1,000,000 from a new seed | 600 s, 4 MiB allocated for each frame |
| Log recovery | `LogRecoveryTest` | 1,000; then 8,000 from a new seed | 120 s, 512 MiB heap |

They mutate at random, without coverage guidance.

## Second round

### What the checker gained

The promises of the README and of docs/ were listed again; the table in the checker's README has each with its rule. The
load had never used the features below. Each new rule has a unit test with a seeded violation, and each feature was also
run against a build with a seeded bug, for 30 s to 2 minutes.

| Feature | Seeded bug | Result |
|---|---|---|
| `MULTIPLEX` | `CALL` ignores its sequence | 23 "read older than its token" |
| `FRAGMENTS` | One byte of a fragment changes | 17 "wrong content" |
| Batched transactions | A batch runs in reverse | 520 "pipeline out of order" |
| Deletion and re-creation | A large hash is not deleted | 31 "wrong content", 22 "wrong key version". The first attempt crashed the checker on a malformed reply, which is now a violation. |
| `WATCH` of an absent key | Deletions are ignored | 40 "refused write applied" |
| Large values | One byte of a value above 4 MiB changes | 1 "wrong content" |
| Credentials, over TLS | `SESSION` needs no password | 21 "refused write applied". Plain text on a TLS port is seeded only in the unit test. |
| Full disk | The log skips its writes while the disk is full | A node quarantined its files |

A weaker bug for the full disk, which ignores the log's write errors, **passed at first**: the node found its own damage
and its peers restored it. A quarantine now fails the run. Two later runs of that build did not reach the bug, because
segments are allocated in advance and RocksDB failed first.

### Findings

| Finding | Change |
|---|---|
| A coordinator with a full disk exited with code 0: ZooKeeper calls `System.exit`, and the shutdown hook replaced the code | It exits with 1 |
| With TLS, a new cluster answered `TRYAGAIN` in its first 4 s of load (seeds 304, 314 and 321) | TLS runs in BoringSSL, which ZooKeeper had already brought into the archive. In four alternating pairs, the slowest small request of the first 5 s took 0.65 to 1.06 s instead of 1.44 to 2.09 s. A router's RSS rose by 0.5 MiB in 90,000 connections. |
| `bench` reported 28 to 100% of a soak's reads on primaries | The report was wrong. It counted every read of a node that was primary at either end of the phase, and the killed followers' counters had restarted. In one run it showed 89%, and a router counted 0.05%. It now uses the role at the time of each read. |
| After two clocks had been ahead, a shard refused UUIDv7 IDs for the length of the jump | See below |

Seed 303 also broke "error without a fault", with 5 errors in its first 6 s. It had been started by mistake while another
cluster used the same 8 cores. It and seed 304 passed when repeated alone on 1163475, the commit with BoringSSL.

**Two wrong clocks** break none of P1 to P5, which allow refusals, but the outage was needlessly long. A refusal logged the
group's time minus the retention as the watermark. It only has to keep the refused ID from running later, so it now logs
that ID's time plus 1 ms. The watermark then passes real time by at most one batch, a tenth of the retention, unless the
senders' clocks were ahead too. That case remains: the records of those IDs are gone, so lowering the watermark would
allow a second execution. docs/operations/monitoring.md has the remedy.

### Memory

`tools/soak.py` samples the live heap after a full collection, the JVM's native memory and `malloc_info`. These are the
medians of a 60-minute run of c69603e, with 21,688,076 operations, 19,304 moves, 95 kills and 146 pauses, and no error or
violation:

| Process | Figure, MiB | Minutes 0–10 | 10–20 | 20–30 | 30–40 | 40–50 | 50–60 |
|---|---|---|---|---|---|---|---|
| storage-0-0 | Live heap | 97 | 97 | 97 | 97 | 97 | 97 |
| | Allocated by malloc | 345 | 350 | 350 | 352 | 361 | 362 |
| | RSS | 1,110 | 1,139 | 1,144 | 1,148 | 1,161 | 1,166 |
| | Disk | 577 | 582 | 579 | 578 | 580 | 595 |
| router-0 | Live heap | 7.8 | 7.3 | 7.2 | 7.2 | 7.2 | 7.2 |

- The router's rising heap was promoted garbage.
- Of the 17 MiB that malloc gained, 7 were direct buffers. The other node gained 13, of which 2 were. The rest, about
  0.2 MiB a minute at 320 moves a minute, **is not explained**.
- RocksDB's cache, which includes the memtables, stayed at its 307 MiB for 26 minutes of a build of e2a9d48 that printed it,
  with 3 to 71 MiB pinned and no trend.
- Most of the RSS growth was free memory in glibc's 58 arenas. Each thread that fills the block cache has an arena of its
  own, which stays at its peak size. That was 190 MB on c69603e, and 335 MB on e2a9d48, whose RSS reached 1,315 MiB in
  26 minutes.

| Option | Storage RSS, MiB | Verdict |
|---|---|---|
| Trim the native heap every 10 s | 1,043 and 1,051 at minute 12, against 1,137 and 1,124 on another machine | Not chosen: it holds each arena's lock while it releases pages, and that pause was not measured |
| Two arenas | 1,073 and 1,096 at minute 8, against 1,177 and 1,161 in a concurrent run | Chosen. At saturation, 128, 125 and 92 thousand operations/s alternated with 97, 129 and 71 thousand without it, so only a large cost is excluded. |

One 12-minute soak in that comparison failed the rule for disk use, because a log reached its limit only in minute 9.

### Final check

All on 81d7cce, on cloud virtual machines. None was repeated, and none found a violation.

| Mode | Seed | Options | Minutes | Attempts | Completed moves | Faults |
|---|---|---|---|---|---|---|
| `local` | 501 | `--tls --full-disks` | 6 | 251,763 | 68 | 75 |
| `local` | 502 | `--shards 128` | 6 | 289,946 | 103 | 91 |
| `local` | 503 | `--full-disks --groups 3 --shards 6` | 5 | 176,513 | 71 | 90 |
| `remote` | 601 | 12 machines, TLS | 9 | 351,386 | 78 | 45 |

Together they had 225,489 successful calls on multiplexed connections and 1,123 large writes. The faults of `remote` were
9 power losses on all 11 servers and 3 on one, 8 partitions, 7 old and 5 empty disks, 7 times three full disks, 2 kills,
2 pauses, and 2 clocks 12 hours ahead. Afterwards two clocks of one group were set 12 hours ahead for 10 s. Plain writes got
`REQIDEXPIRED` until 0.6 s after one of them was corrected, and permanent IDs worked throughout.

The simulator passed 100,000 seeds from 5,000,000, which 4af04fd had also run, and 100,000 new ones from 7,000,000.

The fuzz tests passed with `-Dshardgate.fuzzSeed=9002` and a 512 MiB heap: 3,000,000 inputs each for the RESP parser and
the token decoder, 1,000,000 frames and 5,000 damaged logs. `-Dshardgate.fuzzIterations` sets the count.

The 30-minute soak had 10,863,665 operations, 9,210 moves and one abort, 49 kills and 68 pauses, and no client error. Primaries
answered 0.05% of the reads. The longest freeze was 96 ms. Every figure met the script's rule for flatness, which allows
5% and a fixed margin between the middle of the run and its end.

| Process | Figure | Minutes 0–5 | 5–10 | 10–15 | 15–20 | 20–25 | 25–30 |
|---|---|---|---|---|---|---|---|
| storage-0-0 | Live heap, MiB | 116 | 114 | 115 | 117 | 114 | 121 |
| | RSS, MiB | 1,056 | 1,092 | 1,117 | 1,120 | 1,125 | 1,131 |
| | Descriptors | 187 | 201 | 216 | 204 | 203 | 214 |
| | Disk, MiB | 572 | 603 | 620 | 608 | 610 | 621 |
| storage-1-0 | Live heap, MiB | 114 | 112 | 113 | 112 | 112 | 109 |
| | Allocated by malloc, MiB | 360 | 366 | 367 | 369 | 369 | 366 |
| | RSS, MiB | 1,052 | 1,102 | 1,116 | 1,117 | 1,124 | 1,139 |
| | Descriptors | 184 | 188 | 201 | 206 | 200 | 205 |
| | Disk, MiB | 534 | 593 | 588 | 595 | 594 | 598 |
| router-0 | Live heap, MiB | 8.1 | 8.1 | 7.2 | 7.2 | 7.2 | 7.4 |

**Storage RSS still rose by 1 to 1.5 MiB a minute** in the second half, to 11% above `--memory`, while the allocated bytes did not.
`native-memory.md` has the causes and the fixes.

### After the admission of held writes

These ran once each on c4adeea, whose code is that of 723bc02, concurrently on 16 shared cores. None found a violation.

| Command | Result |
|---|---|
| `bin/simulate --seed 9000000 --count 40000 --threads 10` | 40,000 seeds, 0 failed |
| `bin/check-promises local --minutes 4 --seed 701` | 208,234 attempts, 100 completed moves, 67 faults |
| `bin/check-promises local --minutes 4 --seed 702 --tls` | 195,965 attempts, 63 completed moves, 63 faults |

Whether they reached a primary's write limit was not measured. A temporary test on `RouterFixture` did, with random refusals,
disconnects and failovers. In the 30 seeds that ended within its timeout, 599,703 of 1,800,000 writes were held before their first
send. Each write got one result, none got another's reply or was sent after its result, and `TRYAGAIN` followed only refused
sends. Reading the code found no such path either.

**723bc02 leaks completed calls.** `ExcessWrites` drops them only when its node replies or gets another excess write, so the queue
of a primary that fails while overloaded stays until that address replies again. On `RouterFixture`, the arguments of 14,516
answered writes were still reachable 60 s after such a failover, against 0 with the dispatcher of 81d7cce. `MemoryBudget` does
not count them. 96fc140 removes a call when it completes or changes its queue; the same probe then retains none.

The review of 81d7cce found no defect: all 12 running server processes had `MALLOC_ARENA_MAX=2`. A JVM that does not descend from
`bin/shardgate` gets no limit, and the effect of arena lock contention on latency was not measured separately.

## Third round

### What the checker gained

| Gap | Addition | Shown to fail by |
|---|---|---|
| Forced recovery | `--faults recovery`: its own load and rules | 13 seeded violations, and the two findings below |
| Faults rarely met an owner switch | `--faults handoffs`: four shards move without a break, with commits of up to 200 ms | A build whose *repeated* notice omits the last writes, which matters only if a fault loses the first: 25 lost writes in 3 minutes |
| Member replacement, coordinators without any disk, drains, the balancer, aborts | Further random faults, under the existing rules | No seeded bug of their own |
| Data larger than memory | `--cold-players`, under the existing rules | No seeded bug of its own |
| New paths of large and pipelined writes | Large fields that are overwritten, large writes without `KEYVERSION`, pipelined `SESSION` writes with repeated IDs | No seeded bug of their own |

The last row came from reading the changes. Every large write of the load had read its own key version, which keeps a primary
from reusing its trial run, so the runs of seeds 804 to 806 could not have reached that path. A log line at the append of
`Handoff` would allow exact aiming, but would tie the check to the product's log text.

### Findings

Both need `group recover`, and both were in 0448a84, where the scripted recovery tests passed. fa75a66 fixes them.

1. **A connection's sequence floor replaced the token's entry.** After a pooled connection had seen a new sequence, a lost token
   was raised past the lost range and accepted (1,303 `SESSION` reads; a token of position 485 read position 451). A floor from the
   lost history made valid tokens fail (163 reads).
2. **The survivor's uncommitted writes had the sequences of lost ones.** It was an isolated primary, and the other two members had
   acknowledged other writes in a later term. 9 `CALL` reads accepted lost tokens.

The fix of the second keeps the survivor's last writes and refuses their tokens, which is a new documented limit. Their key versions
can still equal lost ones. The fixed build therefore **failed the first version of the rules**, with 532 refused tokens of kept
writes, and 16 violations of the write order. The rules now allow two things, only after a recovery from an isolated primary: tokens
may be refused from some write on, if all later ones up to the loss are too, and permanently; and the acknowledged position of a
write during the loss is not compared, since the survivor can hold the same request at another one. The history of 0448a84 still
fails these rules, with every recovery marked as such. The author of the rules made this change.

Reading the one-commit handoff, the staged chunks, the reuse of trial runs and the batches of session writes found no fault.

### Runs

On cloud virtual machines, `local` on 8 cores. The commit is that of the product code.

| Faults | Seed | Commit | Options | Minutes | Attempts | Completed moves | Faults | Result |
|---|---|---|---|---|---|---|---|---|
| `recovery` | 801 | 0448a84 | 6 shards | 2.5 | 131,510 | 60 | 5 recoveries | **Both findings** |
| `recovery` | 801 | 9b68b5e | 6 shards | 4 | 221,981 | 128 | 10 recoveries | **Failed the first rules** |
| `recovery` | 801 | 9b68b5e | 6 shards | 3.5 | 206,064 | 133 | 9 recoveries | OK, 2,489 `BADTOKEN` |
| `handoffs` | 802 | 0448a84 | No large writes | 2.5 | 134,301 | 186 | 26 | OK |
| `handoffs` | 803 | ec33715 | No large writes | 4 | 337,405 | 357 | 63 | OK |
| `handoffs` | 806 | 6471313 | 4 large writers | 5 | 181,762 | 240 | 54 | OK |
| `handoffs` | 808 | 243710c | 1 large writer | 4 | 275,851 | 230 | 45 | OK |
| `random` | 804 | ec33715 | 2.2 GB of data | 5 | 324,882 | 52 | 75 | OK |
| `random` | 805 | 8583d8e | TLS, full disks, 6 large writers | 5 | 261,898 | 70 | 77 | OK |
| `random` | 807 | 28e4360 | 4,000 cold players, 4 large writers | 5 | 191,535 | 37 | 67 | OK |
| `random` | 809 | 764ed15 | 128 shards | 5 | 216,652 | 58 | 63 | OK |
| `remote` | 811 | 243710c | 6 servers and a client, TLS | 7 | 356,748 | 115 | 27 | OK |

The `random` runs replaced 10 members, and emptied the disks of all coordinators 5 times. `remote` had 3 power losses on all servers
and 7 on one, 10 partitions, 2 pauses, and 1 old and 4 empty disks; each server had a storage node, and a coordinator or a router.

On f2e52e5, 4,000 simulator seeds from 10,000,000 and the four fuzz tests (seed 9101, the counts of the second round) passed, and
the 8 mutants that were run were caught. A 6-minute soak of 243710c had no client error and no violation, but **failed the rule for
flatness** on one node: its disk use rose from 300 to 520 MiB, about the log's limit, and its live heap from 101 to 108 MiB. Earlier
runs needed up to ten minutes to reach that limit, so this one shows neither a leak nor its absence.

## Final check of the third round

By a checker who wrote none of the product or of the rules, on 0d787b8. The server code has since changed only in a comment. No
run was repeated. `local` ran on 8 cores of a cloud virtual machine.

| Faults | Seed | Options | Minutes | Attempts | Completed moves | Faults | Result |
|---|---|---|---|---|---|---|---|
| `random` | 911 | TLS, full disks, 6 shards, 6 large writers | 10 | 372,718 | 93 | 137 | OK |
| `random` | 912 | 8,000 cold players | 10 | 463,470 | 79 | 146 | OK |
| `random` | 913 | 128 shards | 10 | 505,358 | 135 | 142 | OK |
| `random` | 918 | 3 groups, 12 shards, 4 large writers, rate 2,000 | 8 | 529,838 | 132 | 161 | OK |
| `random` | 941 | TLS, full disks, 3 groups, 6 shards | 9 | 343,373 | 99 | 156 | **Finding 2** |
| `random` | 942 | 4 shards, 6 large writers, rate 2,000 | 9 | 465,148 | 83 | 131 | OK |
| `handoffs` | 914 | No large writes, rate 2,000 | 10 | 673,262 | 603 | 111 | OK |
| `handoffs` | 915 | 4 large writers | 10 | 333,783 | 405 | 90 | OK |
| `handoffs` | 943 | TLS, 1 large writer, rate 2,000 | 9 | 475,229 | 352 | 74 | OK |
| `recovery` | 916 | 6 shards | 7 | 419,748 | 254 | 32 | OK |
| `recovery` | 917 | 3 groups, 16 shards | 8 | 443,625 | 223 | 32 | OK |
| `recovery` | 944 | 4 shards, rate 2,000 | 7 | 837,355 | 154 | 28 | OK |
| `recovery` | 951 | 6 shards, the stricter rules below | 3 | 177,507 | 84 | 12 | **Finding 4** |
| `remote` | 921 | 6 servers of 2 cores and a client, TLS | 9 | 469,524 | 152 | 35 | OK |

`local` had 420 packet losses, 316 kills of one to three processes, 122 pauses, 84 old and 63 empty disks, 82 terminations, 52 forced
recoveries, 39 cases of one or three full disks, 31 replacements, 29 switchovers, and 14 losses of all coordinators' disks. `remote` had
10 two-way and 8 one-way partitions, 4 power losses on all servers and 3 on one, 6 old and 3 empty disks, and 1 pause.

The simulator passed 310,000 seeds from 11,000,000. The four fuzz tests passed with seed 9201 and the counts of the second round.

The soak (seed 901) had 10,858,283 operations, 10,170 moves and no abort, 47 kills and 75 pauses, and no client error or violation.
The median freeze was 1.4 ms and the longest 20.5 ms; a group's longest write gap was 1.26 s. These are medians, and all met the rule
for flatness:

| Process | Figure | Minutes 0–5 | 5–10 | 10–15 | 15–20 | 20–25 | 25–30 |
|---|---|---|---|---|---|---|---|
| storage-0-0 | Live heap, MiB | 102 | 102 | 101 | 101 | 102 | 102 |
| | Allocated by malloc, MiB | 324 | 326 | 327 | 324 | 325 | 325 |
| | RSS, MiB | 932 | 965 | 967 | 968 | 970 | 970 |
| | Descriptors | 191 | 198 | 204 | 205 | 199 | 213 |
| | Disk, MiB | 489 | 512 | 513 | 532 | 531 | 534 |
| storage-1-0 | Live heap, MiB | 102 | 106 | 98 | 103 | 104 | 99 |
| | Allocated by malloc, MiB | 318 | 324 | 331 | 332 | 332 | 333 |
| | RSS, MiB | 929 | 952 | 963 | 963 | 964 | 967 |
| | Descriptors | 193 | 201 | 212 | 210 | 199 | 203 |
| | Disk, MiB | 492 | 512 | 521 | 540 | 532 | 528 |
| router-0 | Live heap, MiB | 9.5 | 8.7 | 8.7 | 8.7 | 8.7 | 8.7 |
| | RSS, MiB | 543 | 544 | 544 | 545 | 545 | 545 |
| coordinator-0 | Live heap, MiB | 11.9 | 12.7 | 12.2 | 12.4 | 13.5 | 13.6 |
| | RSS, MiB | 183 | 198 | 197 | 201 | 198 | 198 |
| | Disk, MiB | 1.2 | 4.1 | 6.4 | 8.7 | 9.8 | 9.7 |

### Findings of the final check

1. **One of the 40 mutants was not caught**: `IgnoreConnectionFloor`, also with 12,000 seeds. No simulated client pipelines a token read
   behind a write. The independent check caught that build (seed 931, 343 "pipeline out of order"). f0d3277 adds a scripted test that
   catches it. Its first draft expected the lagging follower to wait; the follower refuses the read instead, which is correct.
2. **Seed 941 had 5 errors without a fault**: 4 `TRYAGAIN` and the `TIMEOUT` of a large write, on one router, in the first 3.1 s of load
   and before any move had completed. 15 new JVMs with TLS shared 8 cores, and the first second had 161 attempts, against about 1,300
   later. The probable cause is JIT compilation, as in the second round; it was not profiled. **It is not fixed**, only documented.
3. **A restarted survivor refuses far more than its "last writes".** It knows the commit index only from its saved group state, and
   constant moves, which each save that state, had hidden this: in seeds 916 and 917 no refused token of a kept write was more than 2.4 s
   older than the isolation. A variant of the driver had no moves and always isolated the primary (seed 932). Two recoveries with a restart
   refused the tokens of 33,471 of one group's 33,504 kept writes, up to 125 s old; the other group's, without a restart, refused 1. These
   are refusals, not wrong answers, so **only the docs changed**. Saving the commit index periodically would bound the age.
4. **Seed 951 had 2 "wrong key version".** Both writes were sent within 31 ms after the start of a primary's isolation, and acknowledged
   1.2 s later by the next term, which was then lost. Each is in the final ledger once, with a key version that is 4 or 11 below the
   acknowledged one: by these figures the survivor kept its own execution. The rules of 40cf5ce report the same, since they exempt such a write's position but not
   its key version. The limit is now documented, and c01178b exempts the key version too. The
   [second review](#second-review-of-the-recovery-rules) confirmed that the rule was wrong, and narrowed the exemption.

### Review of the relaxed recovery rules

**40cf5ce was wider than the documented limit.** After any recovery from a primary it accepted:

| Accepted | Shown by | Now |
|---|---|---|
| `BADTOKEN` for a kept write of any age | A synthetic history with a write 600 s before the loss | Only from 3 s before the isolation, unless the survivor was restarted |
| Both exemptions on the shards of every group | Reading the rules | Only on the recovered group's shards |
| Any position for every write near the loss | A synthetic history with two kept writes at one position. In seed 916, 15,136 writes were exempt, and one conflict needed that. | Only for writes acknowledged after the isolation |

It also attributed a refusal to the first recovery of any group, so seed 932 **failed** with 3,346 "invalid token accepted", all for kept
writes of a group that the named recovery had not touched. It now uses the last recovery that can have caused the refusal.

The histories of seeds 916, 917, 932 and 944 pass the stricter rules. They lack the new fields: for 932 those were known, and for the others
the shards were derived from the jumps of the key versions and every survivor counted as restarted. The history of 0448a84 no longer
exists; instead, a build with `isTailSuperseded=false` fails with 12 "invalid token accepted" (seed 952, always from a primary). Two
exemptions remain wider than the limit: an isolated primary counts as having missed a term even if none began, and a restarted one may refuse
tokens of any age. The reviewer wrote the stricter rules.

### Second review of the recovery rules

By a model that wrote neither 0d02f5c nor c01178b.

**In seed 951 the rule was wrong, not the product.** `storage-0-0` was isolated as primary, term 6 began without it, and term 6 was lost.
`w111704` and `w111712` were sent 22 and 31 ms after the isolation started, and acknowledged 1.2 s later. Each is in the ledger once,
every later read shows one key version for it, and both tokens get `BADTOKEN`. So the acknowledged executions belong to the lost history,
for which the promises are suspended, and the survivor cannot know their key versions. Nine more writes, in the other recovery from a
primary, also changed their key version; no rule compared those.

**0d02f5c and c01178b are right in principle, but both exempted too much.**

| Commit | Exempted beyond the documented limit | Now |
|---|---|---|
| 0d02f5c, c01178b | The position, and then the key version, of every write acknowledged between the isolation and the end of `group recover`, on any shard that the group may have owned. In seed 951 that was 1,495 kept writes. The tokens of 1,450 were accepted afterwards, so the missed term had not acknowledged them. | A write whose token is accepted after the recovery is not exempt. 45 remain: 44 with a refused token, and 1 whose token was never used. |
| 0d02f5c (as before it) | A `BADTOKEN` *before* a recovery, if the same token was also refused after it and no newer token of that player was accepted too late | Each refusal needs a recovery that began before it ended |

The table counts the doctored copies of the seed 951 history that fail. Each copy changes the records of one write.

| Doctored record | 0d02f5c | c01178b | Now |
|---|---|---|---|
| Wrong key version, outside the interval | 20 of 20 | 20 of 20 | 20 of 20 |
| Wrong key version, inside the interval, with an accepted token | 20 of 20 | **0 of 20** | 20 of 20 |
| Write lost, outside the interval | 20 of 20 | 20 of 20 | 20 of 20 |
| Write applied twice, inside or outside the interval | 40 of 40 | 40 of 40 | 40 of 40 |
| Token of a lost write accepted | 20 of 20 | 20 of 20 | 20 of 20 |
| Token of `w111704` or `w111712` accepted | Same 2 violations as without the change | **0 of 2** | 2 of 2 |
| The unchanged history | Fails | Passes | Passes |

The reviewer wrote the two corrections and their unit tests. They only add violations to those of c01178b.

Two new runs of c01178b, with `--faults recovery --shards 6 --minutes 5`, ran concurrently on 30 shared cores. Neither was repeated.

| Seed | Attempts | Completed moves | Forced recoveries | From a primary | Exempt kept writes, before and now | Result |
|---|---|---|---|---|---|---|
| 961 | 296,505 | 219 | 11 | 2 | 732, 2 | OK |
| 962 | 308,180 | 214 | 11 | 5 | 2,628, 5 | OK |

Both histories also pass the corrected rules, and those of 0d02f5c; only seed 951 and the unit tests need the key version exemption.

What remains unchecked:

- An accepted token of the missed term is detected only if its write was lost, or if a compared position or key version differs.
- A write whose token is never used stays exempt, and an exempt write's content may have any key version.
- "sequence reused" compares only the acknowledged versions of one player. In seed 951, on shard 2, the lost term acknowledged `w77762` with the
  sequence that the survivor had given `w77820`. That is the documented limit of P2, and an exception to the design's rule that a forced
  recovery reuses no sequence.

## Check of format 2, identities and repair

By a checker who had written none of the product. The tool gained `--faults identity`, `--faults damage`, `--upgrade-from`, and
pipelines whose commands share only a hash tag. `local` ran on 8 cores of a cloud virtual machine. No seed was repeated.

| Faults | Seed | Commit | Options | Minutes | Attempts | Moves | Result |
|---|---|---|---|---|---|---|---|
| `random` | 1001 | 7c7d6d1 | | 4 | 111,221 | 28 | OK after change 1 |
| `handoffs` | 1002 | 7c7d6d1 | 4 shards | 4 | 125,539 | 152 | **Finding 1** |
| `recovery` | 1003 | 7c7d6d1 | 6 shards | 4 | 202,370 | 79 | OK |
| `random` | 1004 | 7c7d6d1 | TLS, full disks, 6 shards | 4 | 174,954 | 12 | **Finding 1**; change 2 |
| `random` | 1005 | 7c7d6d1 | 128 shards, 2,000 cold players | 4 | 190,367 | 12 | **Finding 1**; change 2 |
| `identity` | 1011 | * | 6 shards, beside another run | 5 | 188,472 | 34 | **Findings 1 and 6** |
| `damage` | 1012, 1015 | * | 6 and 4 shards | 5, 4 | 368,131 | 86 | **Finding 1** |
| upgrade | 1014 | * | 6 shards | 3 | 117,445 | 29 | **Finding 1** |
| `remote` | 1022 | * | Wrong clocks | 8 | 305,185 | 88 or more | Change 3 |
| `damage` | 1032 | 3a72b0f | 6 shards | 5 | 248,532 | 62 | OK |
| upgrade | 1033 | 3a72b0f | TLS, 6 shards | 3 | 129,946 | 18 | **Finding 6**, before the upgrade |
| `random` | 1034 | 3a72b0f | Full disks, 6 shards | 5 | 220,066 | 48 | OK |
| `identity` | 1035 | 3a72b0f | 4 shards | 5 | 212,306 | 39 | OK |
| `identity` | 1041 | a03c2ed | 6 shards | 5 | 240,676 | 55 | OK |
| `handoffs` | 1042 | a03c2ed | 4 shards | 5 | 258,172 | 305 | OK |
| upgrade | 1043 | a03c2ed | 4 shards | 3 | 124,482 | 28 | OK |
| `recovery` | 1044 | a03c2ed | 3 groups, 12 shards | 5 | 261,180 | 117 | OK |
| `damage` | 1045 | a03c2ed | 1,000 cold players | 5 | 224,671 | 44 | OK |
| `remote` | 1023 | a03c2ed | Wrong clocks | 8 | 452,062 | 188 | OK |
| `identity` | 1051 | e2bc9a5 | 6 shards | 5 | 224,230 | 37 | OK |
| `damage` | 1052 | e2bc9a5 | 6 shards | 5 | 206,234 | 57 | OK |
| upgrade | 1053 | e2bc9a5 | | 4 | 147,760 | 46 | OK |
| `random` | 1054 | e2bc9a5 | Full disks, 6 shards | 5 | 183,712 | 54 | OK |
| `random` | 1055 | e2bc9a5 | 128 shards, 2,000 cold players | 5 | 223,084 | 46 | **Finding 6** |
| `identity` | 1061 | 3160b50 | 6 shards | 3.5 | 201,643 | 42 | OK |
| `damage` | 1062 | 3160b50 | 6 shards | 3.5 | 193,163 | 59 | OK |
| upgrade | 1063 | 3160b50 | 6 shards | 3.5 | 148,472 | 42 | OK |
| `recovery` | 1064 | 3160b50 | 6 shards | 3 | 157,143 | 62 | OK |
| `handoffs` | 1065 | 3160b50 | 4 shards | 3.5 | 149,383 | 164 | OK |

A `*` marks a build between 7c7d6d1 and 3a72b0f. Seeds 1013, 1016, 1021 and 1031 ended in errors of the new drivers or of their setup.
In 1016 and 1031 the driver expected a duplicate to join while the first process still answered; it now pauses that one. Their
histories show only findings 1 and 6.

`remote` had six servers of 2 cores, with power losses on one or all, two-way and one-way partitions, pauses, and clocks that were up
to 31 days wrong for 9.3 and 8 minutes. In seed 1023 all servers also started together with the same wrong time, and they ran the
earlier build until their first power loss. No request ID of the client was refused early.

| Simulator | First seed | Seeds | Failed |
|---|---|---|---|
| 80c9f90 | 22,000,000 | 100,000 | 9: finding 3 (4), finding 4 (2), finding 5 (1), change 5 (2) |
| 95690f0 | 22,100,000 | 100,000 | 4: finding 5 (1), change 5 (3) |

Each fix below was applied alone to the failing commit, so that its seeds kept their schedules.

### Findings

1. **The retry of an acknowledged write got `REQIDREUSED`**, which tells a caller that it was not applied. Another command with that ID
   had expired, and its refusal had replaced the record. A restart then lowered the cutoff. A stored refusal now answers every command.
2. **A primary that reached no follower executed IDs of any age** above the watermark, though never twice. It now refuses those that its
   shard already knew to be too old. Trusting its own clock would let one wrong member and one wrong router refuse current IDs.
3. **A forced recovery dropped writes that the survivor's log held** (seed 22051753), if that log also ended the shard's move and the
   target was lost too. The survivor now applies its log up to the entry before `MoveOutEnd`, and the store is copied. This covers only
   the first store that the unapplied log deletes, and only a log that is known to be a prefix of the kept history.
4. **A follower with 150 of 175 committed entries was appointed** (seed 22003942), by an exclusion from an earlier term. b397746 had
   fixed that minutes before.
5. **A repair refuses a copy that its log continues** (seed 22006909 on 80c9f90, 22191581 on 95690f0). A follower installs a snapshot
   without stores, the other follower falls behind, and the primary's store is damaged. The repair asks for the sequence at its own
   start, which the intact follower cannot reach, so the shard stays unavailable. **It was not fixed when this check ended.**
6. **New processes answer `TRYAGAIN` or `TIMEOUT` in the first 4 s of load**, also without TLS. It was not profiled, and is not fixed.

### Changes of the tests, which need an independent review

1. The client removes ` token=` from an error before it compares replies, and continues with that token.
2. All coordinators lose their disks only while no member is joining or without its disk. Seeds 1004 and 1005 had both faults, and the
   group then waits for a forced recovery, as designed. Up to six members now restart with the coordinators instead.
3. With `--wrong-clocks`, an old ID is checked as an ordinary write with retries. Seed 1022 applied 233 IDs that were 11 hours old, each
   once, while some clock was 31 days behind. That follows from [resolving every doubt toward accepting](clocks.md).
4. `NOSPACE` counts as a refusal, only with `--full-disks`.
5. The simulated operator returns a lost host although a deposed primary still reports that it serves.

### Replays on real processes

The earlier reproductions of the disk, coordinator, pipeline, verifier and Java client faults give the expected values. These do not:

| Case | Result |
|---|---|
| A plain write on a paused router, whose client closes and writes a newer value | Dropped after 0.45 to 3 s; **applied** after 0.1 to 0.3 s |
| The same with a request ID that is never retried, after 2 s | **Applied** |
| A RESP client that ignores the token of a `WRONGTYPE` | 42 of 100 later reads return the replaced value |
| 100 writes of 40 KB, followed at once by a close | 8 ran, and 55 on Valkey. All of 5,000 small writes ran. |
| A random UUID without hyphens | Stored permanently |

## Final check of self-healing

By a tester who had written none of the product before findings 1 and 2. All runs were on cloud virtual machines. The product code of
ac4eaedb has both fixes; the runs of earlier commits preceded one or both.

| Simulator | First seed | Seeds | Failed |
|---|---|---|---|
| 341d44da | 30,000,000 | 60,000 | 5: finding 1 |
| 6c34d14f | 30,100,000 | 100,000 | 2: finding 2 |
| ac4eaedb | 31,000,000 | 100,000 | 3: finding 3 (2), change 2 (1) |
| ad09abcb | 31,100,000 | 100,000 | 5: finding 3 (1), finding 4 (1), finding 5 (3) |
| ad09abcb with the fix of finding 4 | 31,200,000 | 100,000 | 0 |
| 452bdfe3 | 31,300,000 | 100,000 | 7: finding 3 |

Each run of the independent checker took 5 minutes. `remote` had six servers of 2 cores, with power losses on one or all, two-way and
one-way partitions, and pauses. It used the weaker rule of `--wrong-clocks`, although no clock was changed.

| Faults and options | 6c34d14f: seed, attempts, moves | ac4eaedb: seed, attempts, moves |
|---|---|---|
| `random`, full disks, 6 shards | 1101; 264,587; 56 | 1201; 296,564; 70 |
| `random`, TLS | 1102; 204,378; 40 | 1202; 157,420; 30 |
| `random`, 128 shards, 2,000 cold players | 1103; 174,630; 37 | 1203; 187,866; 45 |
| `handoffs`, 4 shards | 1104; 231,990; 280 | 1204; 220,555; 271 |
| `identity`, 6 shards | 1105; 277,120; 62 | 1205; 242,479; 59 |
| `damage`, 6 shards | 1106; 227,333; 64 | 1206; 300,466; 76. **Failed: change 3** |
| `recovery`, 6 shards | 1107; 261,460; 85 | 1207; 236,192; 72 |
| Upgrade from 9a8acca, 6 shards | 1108; 262,508; 74 | 1208; 266,447; 72 |
| `remote` | 1109; 299,882; 89 | 1209; 257,331; 110 |

No history had a violation, and every other run passed.

### Findings

1. **A pipeline continued behind a write that got `NOSPACE`** (seed 30002007). A group that is short of space accepts deletions, so "save,
   then unlock" released the lock without the save. The later commands now get `TRYAGAIN`.
2. **A deposed coordinator refused a member's current disk** (seeds 30147397 and 30185246). Its member list was old, and the node logged
   advice to use another disk. A refusal now waits for a metadata write, as a grant does.
3. **A move's source deletes the last copy of a shard** (seeds 31080463 and 31092803). Within 5 ms of the
   activation, the target lost one disk and that shard's store on the other two. The source had lost a disk too, and still held its copy
   3 s later. It then completed the move, and the forced recovery had to abandon the shard. In 31092803 a primary without the store even
   repeated the `ActivationNotice`. Requiring two intact copies for that repetition would probably fix that seed, but not a notice that was sent
   before the loss, as in 31080463. That needs the source to keep its copy for some time.
4. **A plain write ran twice** (seed 31175851). A duplicated `REQIDEXPIRED` reply made the router replace its own request ID twice. Only the
   refusal of the last send now counts.
5. **Both followers of a move's target waited for a snapshot forever**; see [rebuilds](rebuilds.md).

The fixes of findings 1, 2 and 4 were each applied alone to the failing commit, and its seeds then passed. All runs of the independent checker,
and the run of all mutants, preceded the fixes of findings 4 and 5.

The first fix of finding 5, 46d2ddee, seems to make finding 3 more frequent. Seeds 31312803, 31323233, 31349613, 31359783, 31366253 and 31388663
pass without it, and 31325933 does not. In five of the seven, the `ActivationNotice` was sent after the loss of the stores.
Those six also pass with its correction, 0af5ff91, and 31325933 still fails. This check ran no batch on that commit.

### Mutants

Of the 261 mutants of bb83fa52, one did not compile and six survived. Their tests depended on chance, or another rule produced the
expected result too. d08b7383 and 306f1cea corrected them. All 277 mutants of ac4eaedb are caught.

### Changes of the tests, which need an independent review

1. `FullDiskTest` had required the behavior of finding 1. It now requires that deletions before the refused write run, and later ones do not.
2. The simulator required a returning member with lost writes to stop. In seed 31067283 it quarantined the abandoned shard and rejoined, as
   the manual says. The check now accepts that if each shard with lost writes has such a quarantine.
3. The fault driver ignored the result of the command that ends an injected delay. In seed 1206 no coordinator was elected at that time, and
   the follower stayed 3 s behind in receiving and rightly not ready. The command's result was not logged, so its failure is inferred.
   It is now repeated until it succeeds. With that driver, seed 1206 (272,265 attempts) and a `random` seed 1210 (288,932) passed on
   ac4eaedb. A first start of both was stopped, unchecked, for a missing import.

## Check of the paged row layer

By a tester who had written none of the product before the two fixes below. A review of the row layer and its conversion, the stores,
copies, moves, repairs, deletion grants, admission and pools found no way to lose a write or to return a wrong reply.

Two tests are new. `HashChurnTest` compares hashes with a model in the simulator while their pages split, merge and are converted.
`inventory.py` does so in the independent check: 18 hashes grow and shrink between 0 and 7,000 fields, with `HSCAN` and key versions.
It also makes the load heavier than that of the runs above.

Each run took 5 minutes, with the whole cluster and its client on one virtual machine of 8 cores. The exceptions: seed 1507 ran on a
busy development machine, and `remote` had six servers of 2 cores.

| Faults and options | 895c071b: seed, attempts, moves | c01bed21: seed, attempts, moves |
|---|---|---|
| `random`, full disks, 6 shards | 1401; 242,377; 74. **Failed: 3 errors** | 1501; 196,389; 57. **Failed: 8 errors** |
| `random`, TLS | 1402; 149,213; 48 | 1502, with a second pool; 174,968; 44. **Failed: 8 errors** |
| `random`, 128 shards, 2,000 cold players | 1403; 210,227; 53. **Failed: 5 errors** | 1503; 174,061; 70. **Failed: 8 errors** |
| `handoffs`, 4 shards | 1404; 178,062; 255. **Failed: 5 errors** | 1504; 197,242; 285 |
| `identity`, 6 shards | 1405; 238,524; 43 | 1505; 231,373; 53 |
| `damage`, 6 shards | 1406; 161,481; 44 | 1506; 166,340; 51 |
| `recovery`, 6 shards, 11 forced recoveries | 1307, on 324f476d; 291,144; 170 | 1507; 288,662; 177 |
| Upgrade from 9a8acca, 6 shards, 2,000 cold players | 1408; 150,958; 35. **Failed: 1 error**, before the upgrade | 1508; 212,244; 53 |
| `remote`, 1,000 cold players | 1409; 257,777; 58. 19 partitions, 5 power losses on one server | 1509; 287,055; 63. 4 partitions, 3 power losses on all servers |

No history has a lost or repeated write or a wrong read. Every failure is the rule "error without a fault": finding 3.
Seven earlier runs, on 324f476d, ended unchecked because of an error in the inventory model.
After c01bed21, 87cd70a5 restored the compaction trigger of four files; no run of this table is later.

Run separately from this check: 100,800 simulator seeds from 42,000,000 all passed on 46fb0254. 328 mutants were caught on cca199f5 or, about
40 of them, on later commits, after the correction of three that no longer compiled and six that survived.

### Findings

1. **A slow write expired in every retry** (`HashChurnTest`, seeds 12, 42 and 54). If its first execution or its chunks outlasted the
   node's deadline, the node discarded the work, and the retry began again. Each step now restarts the timeout (b30e8667, `SlowWriteTest`).
2. **With slow commits, a write of 15 MiB always timed out.** `LargeWriteWindow` admitted 100 chunks a second. It now paces one write for
   at most 300 ms (beeee29d, `SlowWriteTest`). The effect on the latency of small writes was not measured.
3. **Open: new processes under full load return errors before any fault.** On 895c071b they were `TIMEOUT` and `TRYAGAIN` for large
   writes in the first 10 s. On c01bed21, 4 writes got `TIMEOUT` and 20 reads got `TRYAGAIN the shard's replicas are overloaded` in the
   first 17 s. The reads came in one burst in each run. They are new, and their cause was not traced; fix 2 lies between the commits.
   In runs of 15 s with three seeds, b30e8667 had 34, 1 and 6 such errors, and the code before the row layer had 4, 0 and 51.
   The likely cause is that all JVMs compile at once on 8 cores. The checker's rule is unchanged.

### Review of the changed tests, from 4df9d1e9 to 168bd17d

Made strict again:

- `ConvergenceChecker` passed while every store lacked the last batch of writes. It now waits until the stored sequence equals the logged one.
- The model test of the tail index had been deleted. `TailIndexTest` replaces it.
- `DiskFaultTest` counted a metric that is 0 for a blank member. It now counts the rebuilt stores.

Accepted, although weaker:

- Since ee0f12b1, a member with an old disk is verified while it lacks a store, and 4c48f483 adapts the fault injection to that. `/ready`, the
  group's health and `check-stop` do exclude such a member.
- `RebuildTest` uses the index that a member reports, because the simulated disk may keep discarded entries.
- `RowLayoutTest` allows 240 and 140 bytes instead of 220 and 130.

Accepted as equally strict: the new preconditions of `LostHistoryTest` and `RecoveryWithSnapshotTest`, whose former versions pass too, and
two removed regression seeds, whose rules `FailoverRuleTest` checks. Of four deleted mutants, two changed code that no longer exists, and
`LogStaleWorkerResult` and `IgnoreOlderTailSegments` replace the others. `InjectedFaultTest` now expects a switchover after a sync delay of the
primary. It still requires that a commit waits for the primary's sync, because a fast write before that switchover fails it.

## Check after the round of fixes

Each run had 8 virtual cores of a host that other builds saturated; one sample showed 22% of stolen time. The first 20 s of the usual load had 5,000 to 30,000 attempts,
depending on that. A `*` marks a commit of the branch before its rebase. "Early errors" are those of the rule "error without a fault", which is unchanged.

| Faults and options | Seed | Commit | Minutes | Attempts | Moves | Result |
|---|---|---|---|---|---|---|
| `identity`, 6 shards | 1605 | a56bfad4 | 5 | 139,137 | 52 | **2 early errors** |
| `recovery`, 6 shards, 13 forced recoveries | 1607 | a56bfad4 | 5 | 288,631 | 301 | Passed |
| `random`, full disks, 6 shards | 1601 | 65403bbe* | 5 | 85,757 | 41 | **Findings 1 and 2**; stopped before the final reads |
| `random`, TLS, a second pool | 1602 | 85c97589* | 5 | 117,924 | 33 | **1 early error** |
| `damage`, 6 shards | 1606 | 85c97589* | 5 | 83,859 | 23 | **Finding 3**; no final reads |
| Upgrade from 9a8acca, 6 shards, 2,000 cold players | 1608 | 99ffed59* | 5 | 142,985 | 41 | **8 early errors**, all on 9a8acca |
| `identity`, 6 shards | 1605 | a734ba4c | 5 | 163,356 | 55 | Passed |
| `handoffs`, 4 shards | 1604 | a734ba4c | 3 | 83,070 | 143 | Passed |
| `random`, full disks, 6 shards | 1601 | a734ba4c | 5 | 133,605 | 44 | **Finding 1; 2 early errors** |
| A driver changed to fill volumes and to pause coordinators and routers only, 6 shards | 1601 | 120b07a5 | 3 | 98,786 | 33 | Passed, with 11 faults of volumes |
| `random`, 128 shards, 2,000 cold players | 1603 | 120b07a5 | 3 | 74,680 | 31 | **13 early errors** |
| `recovery`, 6 shards, 3 forced recoveries | 1607 | 120b07a5 | 2 | 100,719 | 52 | Passed |
| `damage`, 6 shards | 1616 | 120b07a5 | 3 | 122,251 | 32 | **19 early errors** |

No history of this table has a lost or repeated write or a wrong read. These runs of 4 or 20 s had no fault, and served to trace [the early errors](bugs/errors-in-new-processes.md):

| Commit | Cores | Early errors of each run |
|---|---|---|
| a56bfad4, on the busiest host | 8 | 0, 53, 1 |
| a56bfad4 | 8 | 0, 0, 0 |
| a56bfad4 | 4 | 1, 0, 1 |
| 65403bbe*, which resends reads | 4 | 1, 1 |
| 8a961903*, whose large writes catch up too | 4 | 0, 1, 1, 1; in 4 s: 1, 0, 21 |
| The same for 4 s, with the optimizing compilers at nice 19 | 4 | 0, 0, 1 |

### Findings

1. **A node hung for 60 s while it closed its stores on a full volume**, and then exited. The former driver hid that by restarting each filled node. 306cd26e addresses it.
2. **Empty coordinators cannot rebuild a group whose primary is gone for good.** That is [by design](bugs/rebuild-beside-a-lost-disk.md), so the driver now follows the runbook there.
   No later run reached that forced recovery.
3. **One flipped bit in a follower's state file, and then a restart of all three members, left the group without a primary.** The follower became blank before any exclusion, which is a
   documented limit. The driver still produces that combination, and fails on it.
4. The check's client took the documented push of the pool list for a wrong reply. In two short runs on a56bfad4 that caused 15 "unexpected reply", two of them with "refused write applied".

### Changes of the check

Empty coordinators overlap with any storage fault again, and one fault aims them at a join. `NOSPACE` is accepted only from a group with two full volumes. Two volumes are filled too, a filled node has to
resume without a restart, and each shard must take a write at the end.

### A shard that stays hot

`HotShardMoveTest` moves one shard six times at 8,000 writes/s. On 120b07a5, `bench hot-shard --shard 0 --move-count 30 --after-switch 200ms` completed every move without an error or a violation, and
the longest freeze was 7.2 ms. On that busy host it **missed three required latencies**: the slowest write took 55 ms, against 31 ms without a move. A shard that has been hot for an hour was not tested.

## Not covered

The check of the row layer did not add or bind a pool under load, and had no regions, no `DEADLINES` and no fault that only makes a primary
slow. Its forced recoveries have no inventories, and its runs on separate machines had no wrong clock.

The independent checker does not use RESP3 outside `MULTIPLEX`, and adds or removes no group under load. Its forced recoveries have
no other concurrent fault and no old disk. Its cold reads come from the page cache, and are too few to be shed. The soak has no
large values and no TLS.

It also does not check latency, the freeze budget, error-free maintenance, connection limits, the Java client, `MGET` and
`EXISTS` across shards, or the restoration of a backup. The runs on separate machines had no full disk, and those of format 2
no old or empty one.

A fifth batch, seeds 33,000,000 to 33,099,999 on 8bd2fcea, includes both deadlock fixes. Seed 33023073 failed `SurvivingWriteIsKept`, and
had the cause of finding 3. [Unused stores](unused-stores.md) has the fix.

## The results that the manual of 0.2.0 showed

Unless a row names another, these results are from commit 48bf49c7 and earlier, mostly on cloud virtual machines, with 8 cores for each local cluster. [This section](#check-of-the-paged-row-layer)
has the commit, each run's options, and what the runs do not cover.

| Test | Amount | Result |
|---|---|---|
| Simulator | 100,800 new seeds | All passed |
| Mutants | 328 | All are caught |
| Independent check, one machine | 8 runs with every kind of fault, one of them an upgrade from 0.1.0: 1.6 million attempts, 790 moves, 11 forced recoveries | No write was lost or repeated, and no read was wrong. **Three runs failed** the rule that there is no error without a fault: each had 8 `TIMEOUT` or `TRYAGAIN` replies in its first 17 s. |
| Independent check, six servers | 287,000 attempts, 63 moves, 4 partitions and 3 power losses on all servers | Passed |
| Fuzz tests, on release 0.1.0 | 3,000,000 RESP inputs, 3,000,000 tokens, 1,000,000 frames, 5,000 damaged logs | None failed |
| Soak, on commit cc23c3ce | 30 minutes at 1,000 operations/s on 4 shared cores: 1.8 million operations, 3,139 moves, 28 kills, 49 pauses | No violation and no client error; every figure is flat. The longest freeze was 491 ms. |
