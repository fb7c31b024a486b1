# Pipelined MGETs waited for one timeout after another

Found by an independent model tester of the router. In an outage, 400 of them took 33 s to fail.

**Cause.** Only a command with one slot made the pipeline refuse its group's further commands.

**Fix.** Each part that times out does so.

**Test.** `GroupOutageTest.longPipelineOfReadsOfSeveralSlotsWaitsOnlyOnce`.
