# Concurrent `CLIENT LIST` commands stalled a router

**Found by** an independent model tester of overload.

**Symptom.** With 7,000 connections, of which 1,000 sent `CLIENT LIST` once, another client's `CALL` took 18 s.

**Cause.** Each command sorted and formatted all connections on the event loop, and again at every retry while its reply had no credit. `CLIENT KILL` visited all connections there too.

**Fix.** No command does work in proportion to all connections on an event loop. Both run on a worker thread, one at a time for each loop (`ClientScanQueue`).
A listing without credit is dropped, and built again only once that credit is reserved. Sharing one listing between commands was not needed.

**Cost.** Like `SCAN`, both commands now wait for the connection's earlier commands, and its later ones wait for them.

**Tests.** `DiagnosisUnderLoadTest.concurrentClientListsDoNotEachBuildAListingAtOnce`, which was an expected failure, and `clientListWithoutCreditIsBuiltOnlyOnceMore`.
