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
| **No C2 (chosen)** | **287; 216** | **0** |

Priorities probably gain little because each process has its own session, and autogroup scheduling ranks threads only within one. A shared session was not tried.

## Cost

After 40 s at saturation (`--concurrency 2048`, one run each, not verified), the same cluster does 58,800 operations/s without C2 and 138,000 with it. A 1 GB move on
8 cores is [much worse](background-budget.md) without C2 too.

So only `cluster up` and `demo` omit C2, and only beyond two processes per core; the limit was six. Such a cluster serves development and tests, which are short. This
avoids the compilers' cost and does not reduce it: processes that are started one by one on a crowded host still have it.
