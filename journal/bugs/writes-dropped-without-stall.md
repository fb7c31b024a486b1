# Writes before a close were dropped without a stall

Found by an independent model tester of the router. With 30 ms between router and storage, a client pipelined 15 writes between reads, and
closed. Only 4 ran.

**Cause.** The pipeline took a read whose timeout had begun 450 ms earlier for a stalled one. For a read in a batch, that time included its
ordinary wait in the pipeline.

**Fix.** That test is gone. A [stall](../stall-covers-connection.md) is measured from the start of a request. This has no cost.

A model tester of client histories showed that the handler also discarded the unparsed `CALL`s of a closed multiplexed connection.
Their writes now run, 64 at a time, unless the router has no memory left for input.

**Test.** `StalledConnectionTest.runsLongPipelineOfClosedConnectionWithoutStall`.
