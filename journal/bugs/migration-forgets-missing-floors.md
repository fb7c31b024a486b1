# A token read could miss a trade after its connection changed event loops

**Found by** a model's reading of the code. An independent model tester of client histories then read half of a trade that way on real processes. 0.3.0 lacked these fresh reads altogether.

**Symptom.** A connection's session read is fresh after a trade has timed out, or after a stored reply that names no participants, because no read floor covers that trade.
After an idle connection had moved to another event loop, the same read was a token read, which a lagging follower may answer without the trade.

**Cause.** The event loops [share the floors](migration-copies-floors.md), but `DataCommands` kept the lack of one for itself, and the successor began without it.

**Fix.** `CommandDecoder.inheritState` passes it on, together with the transaction. The other state for later commands, that of failed writes and of the search for a close, prevents a migration.

**Test.** `ConnectionSuccessorTest`.
