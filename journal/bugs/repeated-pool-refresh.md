# Each pipelined command waited for its own refresh of the pools

Found by an independent model tester of moves. On a router that was cut off, 20 writes took 30 s to fail.

**Cause.** A command began a refresh although the pipeline had already decided to refuse it.

**Fix.** Such a command is refused at once.

**Test.** `AbandonedPoolWriteTest.pipelineOfWritesToANewPoolWaitsOnlyOnce`.
