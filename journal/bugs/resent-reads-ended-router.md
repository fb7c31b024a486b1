# Resent reads of a million fields ended a router

Found by `CommandLimitsConcurrentCollectorTest` on a host with four times more runnable threads than cores. Twelve connections each sent an `HMGET` of a million fields in a `TXN`, and the router
ran out of its 384 MiB of heap. 0.3.0 has the same code. The exit itself did not repeat in a shorter workload with paused and CPU-starved nodes, but its heap histograms show the first two causes.

**Causes.** Three kinds of memory had no credit:

1. A request with many arguments is encoded on a worker thread, and a read without an answer is resent meanwhile. Those sends still waited for the worker after the command had been answered and its credit
   returned. One histogram has three sends and a million arguments, but no request. A connection with such sends also counted as writable, so nothing bounded their number.
2. The steps of a `TXN`, the command inside a `CALL`, and an `EXEC` each copy the argument array. The request took 40 MB, and was counted as 30 MB.
3. Encoded messages that a slow node has not read could take 24 MiB and a sixteenth of the heap in *each* event loop. This router had eight.

**Fix.** An answered command with further sends keeps its credit until the worker has run its earlier tasks, even if its connection closes. A connection is not writable while a request waits to be encoded.
The copies are counted before the worker makes them. The limit of one event loop's unsent messages now also applies to the whole process; further ones are copied to direct memory.

**Cost.** Fewer transactions with very many arguments fit in the pool at once. A large request waits while another one for its node is being encoded. Not measured.

The exit returned, for [another cause](pool-and-overdraft-exceed-heap.md).

**Tests.** `MemoryLimitTest.countsAnAnsweredRequestUntilItsOtherSendsAreEncoded` and `countsEachArgumentArrayOfAPendingRequest`; `ConnectionTest.isUnwritableWhileARequestWaitsToBeEncoded` and
`retainsNoUnsentMessageWhileOtherEventLoopsRetainTheLimitOfTheProcess`.
