# A small command waited for a down group after a large request

**Found by** an independent model tester of the router, on real processes.

**Symptom.** A connection sent one `SET` of 100 KB. Then a group was paused for 10 s, and 350 saves of 320 KB waited for it on a router of 768 MiB. That connection's seventh `GET` of one byte on a healthy group took 8 s, until the paused group returned.

**Cause.** Netty shrinks the read buffer step by step after a large request. One step is 8 KiB, which equals the connection's allowance, so that buffer needed nothing from the pool and left nothing for its commands.
The parser needs 1 KiB of credit to begin a command. It has no key then, so it waited without a group, and could not use the reserve for healthy groups.

A pipeline's queued input could fill the allowance in the same way, without an earlier large request.

**Fix.**

1. A connection without a running command or an unsent reply begins its next command without credit, as a multiplexed one does. Parsing frees the buffer, or reveals the group, so that any wait can use the reserve.
   A request of 4 KiB or more and each reply still need credit, so a connection exceeds its credit by the beginning of at most one command.
2. A read buffer above 2 KiB needs 2 KiB of credit beside it. With only the first change, the first of two pipelined `GET`s still needed the pool, because their buffer is freed only after the second.

**Tests.** `AllowanceTest`. Its three tests fail without the fix, and `shortPipelineAfterALargeRequestNeedsNoPoolCredit` fails with only the first change.
