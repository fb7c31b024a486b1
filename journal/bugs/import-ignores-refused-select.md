# After a refused SELECT, an import copied database 0

**Found by** an independent model tester of assumptions about other systems.

**Symptom.** While a script ran on the source, an import of database 1 reconnected. It exited with 0, with a fifth of its keys and 800 foreign ones.

**Cause.** The handshake ignored a retryable error such as `BUSY`, assuming that the next command would fail too.

**Fix.** Every error in the handshake ends the connection, and a retryable one repeats it.

**Cost.** None.

**Test.** `TransferFaultTest.refusedSelectDoesNotLeaveTheConnectionInAnotherDatabase`.
