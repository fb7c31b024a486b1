# A small command waited for a down group after a large request

**Found by** an independent model tester of the router, on real processes.

**Symptom.** A connection sent one `SET` of 100 KB. Then a group was paused for 10 s, and 350 saves of 320 KB waited for it on a router of 768 MiB. That connection's seventh `GET` of one byte on a healthy group took 8 s, until the paused group returned.

**Cause.** Netty shrinks the read buffer step by step after a large request. One step is 8 KiB, which equals the connection's allowance, so that buffer needed nothing from the pool and left nothing for its commands.
The parser needs 1 KiB of credit to begin a command. It has no key then, so it waited without a group, and could not use the reserve for healthy groups.

**Still open.**

**Tests.** `AllowanceTest.readAfterALargeRequestNeedsNoPoolCredit` and `shortPipelineAfterALargeRequestNeedsNoPoolCredit` are expected failures.
