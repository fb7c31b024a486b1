# A router test timed out on a slow host

Found by CI: `ConnectionLifetimeTest.discardsTheWaitingRepliesOfAClientThatDoesNotReadForAnotherClient` exceeded its 30 s.

**Cause.** The fixture. After 100 ms without an answer, a router marks a node as silent, and sends it `RouteRequest` instead of reads. The node of
`ServerFixture` ignored that message, so it could stay silent forever, and each later read waited for its timeout of 20 s.

**Fix.** The fake node answers with its route, as a real member does. The test and the product are unchanged.

**Test.** Of 12 cold JVMs beside 8 busy loops on 4 cores, 3 timed out before, and none after.
