# New processes answered with errors without any fault

**Found by** the independent check: three of eight runs broke its rule for the first 20 s.

**Symptom.** Bursts of reads got `TRYAGAIN the shard's replicas are overloaded`, and writes of 8 to 15 MiB got `TIMEOUT`.

**Causes.**

1. A node lets a read wait for 450 ms. The router took that expiry for an overload, and failed the read with two thirds of its timeout left.
2. A large write advanced by one step in each iteration of the primary's event loop: 256 KiB from the socket, and then one chunk of 128 KiB. In a new
   process on 4 cores an iteration took about 10 ms. A traced write of 15 MiB took 508 ms to arrive and 1,188 ms to log its chunks.

**Fix.** A router resends a request that a node refused after a long wait, unless 128 are unanswered in that group. A connection reads up to four buffers in an
iteration, and up to eight late chunks follow each other at once.

**Cost.** On a loop that is slow already, a small request can wait for 1 MiB of a large one instead of 256 KiB. The latency beside large writes was not measured again.

**Remainder.** The first write of 15 MiB still needs about a second of a starved machine, so the limit stays in docs/promises.md. With all 12 servers on 4 cores of a busy host,
it took 0.9 to 1.6 s after the fix, or never got a reply in two runs, against 1.6 and 1.9 s before; [the runs](../independent-check.md#check-after-the-round-of-fixes) vary more with the host's load than with the commit.
The optimizing compilers used 1.0 to 1.7 of those cores. Three runs with their threads at nice 19 were not distinguishable from three without. A longer timeout for large
requests would remove the errors, but would weaken the promise that a router answers within `--request-timeout`.

One later run (seed 1616) still had a burst: reads of many players, all on one router, expired in every send for 1.5 s. The untested guess is that `WorkerQueues` holds even small reads while
a large reply keeps that router's connection unwritable, and that `Connection` sends only 192 KiB of it in each slow iteration.

The remainder has no deterministic test, because the simulator models no compilation or contention for cores. With every host running for 0.5 ms between pauses of 12, 25 or 50 ms,
a simulated write of 15 MiB succeeded. It got `TIMEOUT` with pauses of 100 ms, ten times the traced iteration, so such a test would show only its own delay.

**Tests.** `ExpiredRequestTest`, `SlowReceiverTest` and `SlowWriteTest.slowIterationsOfThePrimaryCauseNoTimeout`.
