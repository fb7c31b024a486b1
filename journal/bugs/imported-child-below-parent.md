# A resumed session read data older than its token

**Found by** an independent model tester of the client libraries.

**Symptom.** With the token `{child: 1, parent: 2}`, the Java client read at 1. One forged token with an invented child produced such tokens in every session of a client.

**Cause.** A slot's sequence is the highest of the entries that contain it, but the import took each entry alone. It also added a token's splits to the topology of all sessions.

**Fix.** All three libraries import the inherited sequence, and keep a token's splits in its session. Invalidating the entry, as Node and Python did, discards the sequence that detects a forced recovery.
A `SESSION` reply also folds each descendant's entry that is below it, so the libraries of 0.3.0 get no such token from a router.

**Cost.** None measured.

**Test.** `CallScenariosTest` of the router and of the Java client, and the Node and Python runs of `clients/testdata/call-scenarios.txt`.
