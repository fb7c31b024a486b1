# A session read after an error

Recorded by an [independent check](independent-check.md): a client that ignored the token in the text of a `WRONGTYPE` read the replaced value again in
42 of 100 reads.

**Fixed within one router.** The read floors covered only connections of the same event loop that had already completed a command. The whole process
now [shares them](migration-copies-floors.md), and they apply from a connection's first command, so any connection of a pool is covered.
Test: `PipelineOrderTest.addsAFloorToAReadOfAnotherConnectionAfterASessionError`.

**Open across routers.** Another router and a lagging follower get the same request as if the error had never happened. To refuse it, each token
read would have to ask the primary, which is what a token avoids, or the error would have to wait for a follower that may be cut off.
`ErrorSequenceTest.sessionThatDiscardsTheRaisedTokenReadsNoOlderValueOnAnotherRouter` shows it, and is expected to fail.
