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

**Fixed across moves.** A review found that a reachable member of a former owner, or of a move's target, was told nothing. The options for finding those members:

| Option | Result |
|---|---|
| Announce to every group | 1,200 pings for each error with 400 groups. Once for each shard and generation, it is still 10 million for each new router with 8,192 shards. |
| Log the former owners with the shard | A change of three stored records, and the list only grows |
| Refuse token reads until the target has activated | Covers only the target, and delays reads in every move |
| **Each node reports its stores with its confirmation** (`ForeignStores`) | Chosen; the others were only estimated. A router asks a former owner until its store is gone, and every node once after it has missed a generation or found a new node. The owner's members name a move's target and a newer route, which costs a second round. |

An error of a transaction announces the sequence of each participant too. Tests: `ErrorSequenceMoveTest`, `TradeErrorTest`.

**What remains.** A lagging member that this router cannot reach, but another can, is told nothing. Waiting for it would turn every failed guard into `TIMEOUT` while any
one member is down, and without a lease no wait is long enough. This is a limit, tested by `raisedTokenExcludesAFollowerThatTheFirstRouterDoesNotReach`.

**Deleted and restored.** The change to [commands that wait](ordered-commands-wait.md) deleted the announcement. That made any lagging follower enough for an older read, so it is back.
[The remainder](limits-of-the-redis-protocol.md#a-session-discards-the-token-of-an-error) cannot be removed.

**After `TIMEOUT`.** The reply that resolves such a write reaches no client, and raised no floor. A later token read of that connection could therefore run before
the write. `ShardOutageTest.tokenReadBehindAResolvedWriteSeesItsOutcome` covers the fix.
