# A dozen large `WATCH` commands ended a router

Found by an independent model tester of the router. Twelve connections each watched 100,000 keys, and the router ran out of heap.

**Cause.** A `WATCH` created one part for each key, and submitted 50,000 at once. A part without credit waited with all its objects, which nothing counted. A read of thousands of shards did the same.

**Fix.** A command submits its next part only while none of its parts waits for admission, and each result that it keeps is counted. `WATCH` creates a part when it submits it.
One request for each slot would not do: each key waits for its own lock, and a `WATCH` can name 16,384 slots.

**Cost.** None with free credit. Without it, the parts of a command are admitted one at a time.

**Test.** `MemoryLimitTest.submitsNoFurtherPartWhileOneWaitsForCredit`.
