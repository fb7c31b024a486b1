# A full pool and its overdraft exceeded a router's heap

**Found by** `CommandLimitsConcurrentCollectorTest` on a busy host, for the [second time](resent-reads-ended-router.md). 0.3.0 has the same sizes.

**Symptom.** Twelve connections each sent an `HMGET` of a million fields, and a router of 768 MiB ended with `OutOfMemoryError`. In a repetition, its credit reached 332 MiB of a heap of 384 MiB, and its live objects 283 MiB.
With fields of 14 bytes and a reply of 64 MB that has one null, and so is copied for RESP2, it ended before its second reply.

**Causes.** The memory was counted, but the budget did not fit:

1. Waiting commands could take 3/8 of the heap, 144 MiB, and the overdraft for one command comes on top: up to 56 MiB for its request and 128 MiB for two copies of its reply. That left 56 MiB for encoded messages, the router's state and the collector.
2. The copies of the argument array were charged after the request was complete, when no credit could be refused. That added up to 16 MiB for each request.
3. By reading: while a reply waited to be decoded, the end of a discarded duplicate let a third one in, under the same credit.

**Fix.** The pool leaves 288 MiB of the heap free, but has at least 64 MiB. The parser counts the copies from the start. A request keeps no further reply while one waits to be decoded.

**Cost.** The pool for waiting commands is smaller: 64 MiB with a `--memory` of 256 to 704 MiB, 96 instead of 192 MiB with 768 MiB, and 224 instead of 256 MiB with 1 GiB. Throughput was not measured.

**Beside calls.** Calls may take half of the heap, because the largest one needs that, and the overdraft ignored them. With five connections of calls for about 60 MB beside three such ordered commands,
the credit reached 338 MiB, although the router survived. Now calls may use the 184 MiB that are planned for the overdraft only as far as that neither holds nor waits for them, and it waits for the calls that already do.
The same load then reached 279 MiB (one run each). It waits only if the end of the calls would suffice, and a connection that itself waits has no calls in that count, so the wait cannot deadlock.

This changes nothing while the overdraft is below 88 MiB, or from about 1.1 GiB of `--memory`. Otherwise the largest calls get `TRYAGAIN` until that command ends.

**Still open.** The input of clients that write a whole pipeline before they read may take 7/16 of the heap. The overdraft cannot wait for that, because running those commands may need it.

**Tests.** `HeapBudgetTest`.
