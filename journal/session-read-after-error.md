# A session read after an error

Recorded by an [independent check](independent-check.md): a client that ignored the token in the text of a `WRONGTYPE` read the replaced value again in
42 of 100 reads.

**Fixed within one router.** The read floors covered only connections of the same event loop that had already completed a command. The whole process
now [shares them](bugs/migration-copies-floors.md), and they apply from a connection's first command, so any connection of a pool is covered.
Test: `PipelineOrderTest.addsAFloorToAReadOfAnotherConnectionAfterASessionError`.

**Fixed across routers.** This was first recorded as impossible, because the error would have to wait for a lagging follower to catch up. But the follower
only has to know that it lags. Before a router writes such an error, `FloorAnnouncer` sends its sequence to the three members and waits for their answers.
A member below that sequence treats token reads of the shard like reads whose token it has not reached.
Test: `ErrorSequenceTest.sessionThatDiscardsTheRaisedTokenReadsNoOlderValueOnAnotherRouter`.

**Cost.** An error that ends in ` token=` takes one more round trip to the farthest member, or 300 ms once if a member has just fallen silent. `Ping` has
a new field. A member of an earlier release answers without acting on it.

**What remains.** A lagging member that this router cannot reach, but another can, is told nothing. Neither is a lagging member of another group that gives
or receives the shard in a move. Waiting for an unreachable member would turn every failed guard into `TIMEOUT` while any one member is down, and without a
lease no wait is long enough. `sessionThatDiscardsTheRaisedTokenReadsNoOlderValueFromAnUnreachableFollower` is expected to fail.

**Deleted and restored.** The change to [commands that wait](ordered-commands-wait.md) deleted the announcement. That made any lagging follower enough for an older read, so it is back.
[The remainder](limits-of-the-redis-protocol.md#a-session-discards-the-token-of-an-error) cannot be removed.

**After `TIMEOUT`.** The reply that resolves such a write reaches no client, and raised no floor. A later token read of that connection could therefore run before
the write. `ShardOutageTest.tokenReadBehindAResolvedWriteSeesItsOutcome` covers the fix.
