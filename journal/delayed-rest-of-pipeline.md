# The delayed rest of a pipeline

Recorded with the work on [stock clients](stock-clients.md): commands that the network delays until an error has been sent escape the refusals, so an
unlock can run behind a refused save.

**Fixed before the error is written.** New input ended the refusals even while the router's own `TRYAGAIN`, such as that for a discarded request,
still waited behind an earlier reply. Such input cannot be a reaction, and is now refused. This has no cost. Test:
`PipelineFailureTest.doesNotUnlockBeforeTheRefusalOfADiscardedSaveIsWritten`.

**No fix is possible afterwards.** RESP does not mark a pipeline's end, so the delayed unlock equals one that a client sends after reading the error.
`doesNotUnlockAfterASaveWithoutSpace` requires that one to run. A grace period would refuse prompt retries, and still miss a retransmission, which takes
200 ms or more. `doesNotUnlockIfTheNetworkDelaysTheUnlockUntilTheRefusalIsWritten` shows it, and is expected to fail.
