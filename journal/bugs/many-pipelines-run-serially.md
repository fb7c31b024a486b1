# Thousands of pipelines ran one at a time

**Found by** an independent model tester of overload.

**Symptom.** 3,000 clients each sent 150 writes of 500 bytes to a router of 230 MiB. With TLS it served about 200 a second, against 8,000 for 100 connections.

**Causes.** Each of these alone left only the holder of the overdraft running:

| Cause | Fix |
|---|---|
| Read-ahead used the rest of a unit that a command had taken, so input filled the commands' part of the pool | It needs its own credit from the first half of the pool, and so does a read beyond the current value |
| Use without credit was charged in whole units, whose rest permitted more use. TLS connections grew that way without credit. | It is charged exactly |
| A TLS record cannot be read in part, and one for each connection exceeded the pool | Those records do not reduce the credit for running their commands |
| A wait for memory is a stall, after which a connection [searches its input for a close](../close-behind-unread-input.md). That reserved over 16 MiB, which only the overdraft could grant, for 100 ms. | The first reservation is 1 MiB, and leaves a part of the pool to commands. A connection that has to wait for the rest moves its input to a file. |
| Commands that each waited for that search held the whole pool | Several connections get a small overdraft for the search and their commands, up to 3/16 of the pool |

**Measured.** Writes in 25 s, of at most 450,000, in single runs with all processes on four cores of a busy host:

| Cumulative | 500 bytes, TLS | Without TLS | 5,000 bytes, TLS | Without TLS |
|---|---|---|---|---|
| Before | 14,669 | 47,425 | | |
| The first and third fix | 57,710 | 68,079 | 8,546 | 15,081 |
| The second, and searches in steps of 256 KiB at the commands' priority | 18,373 | 59,944 | 51,015 | 23,159 |
| The fourth instead of those steps | 406,285 | 450,000 | 14,270 | 13,586 |
| The fifth, for four connections | | | 36,179 | 31,751 |
| The fifth, limited by bytes | | | 45,498 | 48,933 |
| 100 connections | | | 80,724 | |

The steps failed because their input filled the pool, and the overdraft went to the oldest waiter, which held nothing. Giving every second overdraft to the largest holder did not help with 5,000 bytes, and was removed.

**Cost.** The pool can be exceeded by 3/16 more, which is under 5% of `--memory`. While it is over half full, requests with many small arguments are read 2 KiB at a time.

**Still open.** An independent model tester of the core sent 2,000 pipelines of 1.5 MB each. Another client's commands of 300 KB then got no reply in 30 s, also after these fixes: waiters get the overdraft in the order
of their arrival, and a search beyond 1 MiB still needs it. Opening the reserve to the first command of each connection was rejected by reasoning, because a burst of saves for a down group would take it before that group is known to be full.

100 pipelines of 16 MB did the same at a load of 130 on 32 cores, before these fixes too; the [smaller pool](pool-and-overdraft-exceed-heap.md) delayed three of four probes there, against one with the former size.
9,000 TLS pipelines on a router of 768 MiB completed 14,214 writes in 25 s, and none in the last seconds. The router used a whole core, probably for each connection's check every 50 ms; this was not traced.

**A second queue was tried, and removed.** The pool cannot tell another client's command from the first one of a pipeline, so some overdrafts went to the 16 connections that had begun to wait last.
Each waiter was still overtaken only a bounded number of times. In single runs, 2,000 connections each sent five writes of 300 KB to a router of 768 MiB, and 4 s later other clients began commands of 300 KB:

| Variant | Slowest command of each other client |
|---|---|
| Unchanged | No reply in 30 s |
| Every second overdraft, until the connection is idle | 10 to 13 s, for three clients |
| Every second, but only one for each connection | No reply in 30 s, or 26 to 30 s in another run. A command needs several: for its input, the search for a close, and its reply. |
| Two of three, for the oldest and the newest, until the first reply | 5 s for one client, and no reply for four, which later waiters had probably displaced |

So it helps only a few clients, and only after the whole burst has arrived. The pipelines themselves completed about 15 writes a second in these variants, and 3,100 with values of 5 KB, which delayed no other client.

**Tests.** `ManyPipelinesTest`, `CreditPoolTest.useBeyondTheCreditPermitsNoFurtherUse` and `tlsRecordsLeaveTheCreditForRunningTheirCommands`.
