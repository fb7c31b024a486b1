# The first seconds of a local cluster

## Problem

A new cluster of ten processes on 4 cores collapsed under 20,000 operations/s. Seven optimizing compilers (C2) compile at once, while the
requests run in slow, profiling code. The aim was a p99 of 300 ms and no retry in the first 12 s.

## Options

The [workload](../docs/performance.md#cold-start) ran once for each variant, with the generator on 4 other cores and three busy clusters on the rest of the machine.
Every history passed `verify`. Thread policies were set externally. The build had [design A of the budget](background-budget.md).

| Variant | Read; write p99, ms | Retries |
|---|---|---|
| Unchanged | 9,437; 9,789 | 241,897 |
| C2 at `SCHED_IDLE` | 8,290; 5,915 | 182,439 |
| C2 at nice 19 | 7,664; 6,685 | 171,958 |
| The same with lower inlining limits | 5,706; 2,075 | 127,615 |
| C2 confined to one core | 7,463; 5,321 | 160,728 |
| The same at `SCHED_IDLE` | 3,594; 1,188 | 95,697 |
| The same at nice 19 | 1,966; 2,269 | 60,914 |
| **No C2 (chosen, later [reversed](#reversal))** | **287; 216** | **0** |

Priorities probably gain little because each process has its own session, and autogroup scheduling ranks threads only within one. A shared session was not tried.

In three verified runs that alternated with a5fe9d0a on an idle machine, the read p99 fell from 2,091, 4,764 and 2,804 ms to 209, 74 and 93 ms, with no retry.
On a host that other work overloads, the aim is still missed.

## Cost

After 40 s at saturation (`--concurrency 2048`, one run each, not verified), the same cluster does 58,800 operations/s without C2 and 138,000 with it. A 1 GB move on
8 cores is [much worse](background-budget.md) without C2 too.

So only `cluster up` and `demo` omit C2, and only beyond two processes per core; the limit was six. Such a cluster serves development and tests, which are short. This
avoids the compilers' cost and does not reduce it: processes that are started one by one on a crowded host still have it.

## Reversal

A default that halves the steady throughput is wrong, so the limit is six processes per core again. No variant gave both a fast start and the peak. Each ran once, beside
two or three busy clusters on other cores; an asterisk marks over one core of steal time. "Inlining" is [the lower limits](background-affinity.md), and "delay" is `Tier3DelayOn=0`, which postpones profiling while C2 has a queue.

| Variant | Read; write p99, ms | Retries | Operations/s at saturation |
|---|---|---|---|
| No C2 | 96; 102 | 0 | |
| C2 | | | 159,000 |
| Delay \* | 9,658; 9,765 | 205,000 | |
| C2 on one core | With delay, 4,149; 4,047 | 110,000 | Without delay, 95,000 |
| C2 on one core at nice 19 \*; with delay \*; and inlining \* | 8,905; 7,197. 8,872; 3,621. 6,590; 2,179 | 213,000; 220,000; 153,000 | |
| One session, nice 19; and one core, with delay | 8,360; 3,668. 4,444; 2,458 | 192,000; 130,000 | |
| Inlining, C2 on one core | 3,299; 2,361 | 73,000 | 124,000 |
| Inlining, `SCHED_IDLE` | 1,818; 792 | 44,000 | |
| And one session; and delay | 2,388; 837. 1,219; 300 | 61,000; 50,000 | 149,000 without delay |

The probable limit is the profiling code: until C2 has finished, it cannot serve this load on 4 cores, and a slower C2 prolongs that. Crowded clusters now get the inlining limits, and **the aim for the first seconds is missed again**.
