# `GETREPLY` missed the session's own write

**Found by** an independent model tester of the client libraries.

**Symptom.** After an unknown outcome, `getStoredReply` in Node and Python returned null for a write that had committed.

**Cause.** It was a token read, and the session's entry precedes a write whose reply was lost.

**Fix.** `ShardRequest` makes every `GETREPLY` fresh. Node and Python ask for that too, for routers of 0.3.0.

**Cost.** One exchange with the primary.

**Test.** `CallScenariosTest`, with `clients/testdata/call-scenarios.txt`.
