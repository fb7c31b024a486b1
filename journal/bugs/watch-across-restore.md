# A watch across a restore

Found by an independent model tester of the operator's procedures. A connection watched a key, the cluster was restored under its running
router, and another client added 5,000 gold. `EXEC` then ran, and left 90 instead of 5,100.

**Cause.** A watch is a shard sequence, and a restore takes the sequences back.

**Fix.** A restore restarts every storage node, whether or not the operator tells the cluster about it. The router sends the age of the first
`WATCH` with the transaction, and a node refuses it if its own process is younger. The router then replies null. Both are durations of
monotonic clocks, with 0.1% allowed for their rates.

| Rejected | Reason |
|---|---|
| Fail a watch above the shard's sequence | The shard can pass it again |
| Fail the watches when the router gets a new map stream | `EXEC` can come first |
| Require an answer on a storage connection that is older than the watch | It needs probes and waits, and fails after an ordinary failover if the router had no other connection |

**Cost.** `EXEC` also replies null on a member that has merely restarted since the `WATCH`, or `TIMEOUT` if an earlier send may have run.
`DataRequest` has a new field, which earlier releases skip, so both the router and the node need this release. A router whose monotonic clock
stands still throughout the restore, as in a suspended machine, reports too low an age.

**Test.** `WatchAcrossRestoreTest`.
