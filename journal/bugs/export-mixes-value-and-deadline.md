# An export gave a value the deadline of another write

**Found by** an independent model tester of the operator's tools.

**Symptom.** Beside alternating `SET key trial PX ...` and `SET key paid`, over 300 of 1,800 lines had a state that their key never had.

**Cause.** `GET` or `HSCAN`, and `PEXPIRETIME`, were separate commands.

**Fix.** `ServerReader` sends them in one `MULTI`, to a router and to Redis.

**Cost.** A source's user needs `MULTI` and `EXEC`. COSTX

**Test.** `TransferFaultTest.exportHasTheDeadlineOfItsValue`.
