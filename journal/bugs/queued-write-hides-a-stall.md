# A queued large write hid a stall

**Found by** an independent model tester of the router. A client's write waited 1.3 s in the queue of large writes of a paused group. The client closed, and the
rest of its pipeline replaced a newer value on another group, in 6 of 6 trials.

**Cause.** The wait was reported only when the write left the queue.

**Fix.** A queued write reports its wait every 50 ms.

**Cost.** One timer for each queued write.

**Test.** `QueuedWriteStallTest`.
