# An export gave a value the deadline of another write

**Found by** an independent model tester of the operator's tools.

**Symptom.** Beside alternating `SET key trial PX ...` and `SET key paid`, over 300 of 1,800 lines had a state that their key never had.

**Cause.** `GET` or `HSCAN`, and `PEXPIRETIME`, were separate commands.

**Fix.** `ServerReader` sends them in one `MULTI`, to a router and to Redis.

**Cost.** A source's user needs `MULTI` and `EXEC`. On a shared host, 100,000 small keys took 5.8, 6.1 and 6.8 s, alternating with 5.4, 4.9 and 5.5 s of release 0.3.0.

**Test.** `TransferFaultTest.exportHasTheDeadlineOfItsValue`.
