# A deletion ran behind a read that got `CLUSTERDOWN`

Found by an independent model tester of the router. `MGET mail guild` failed, because the group of `guild` was down. The `DEL mail` behind it ran, so the mail was deleted unread.

**Cause.** Only a failed write stopped the writes behind it.

**Fix.** A failed read does too, on each of its slots; a scan of all keys has all slots. A failed `WATCH` returns no data, and still stops only its `EXEC` and the writes behind that.

**Cost.** In an outage, a write on a healthy group fails if it is pipelined behind a read of both groups.

**Test.** `ShardOutageTest.doesNotDeleteBehindAFailedReadOfItsSlot`.
