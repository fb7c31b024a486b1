# Migrating connections ended a router

Found by an independent model tester of client histories. With 8 pools, 4,000 connections that each sent a `GET` every 0.7 s exhausted a router's heap.

**Cause.** A connection that changed event loops took along a copy of all read floors, 128 KiB for each pool. The limit on migrations had no caller.

**Fix.** The event loops of a process share one `SequenceFloors`, so a migration copies nothing. Calling the limit would still have allowed 1 GiB with 63 pools.

**Cost.** An ordered command takes a lock that is rarely contended, and a session read also waits for what other event loops have seen in its slot.

**Test.** `ConnectionSuccessorTest.allocatesNoCopyOfTheReadFloors`.
