# The delayed rest of a pipeline

Recorded with the work on [stock clients](../stock-clients.md): commands that the network delays until an error has been sent escape the refusals, so an
unlock can run behind a refused save.

**Fixed before the error is written.** New input ended the refusals even while the router's own `TRYAGAIN`, such as that for a discarded request,
still waited behind an earlier reply. Such input cannot be a reaction, and is now refused. This has no cost. Test:
`PipelineFailureTest.doesNotUnlockBeforeTheRefusalOfADiscardedSaveIsWritten`.

**Fixed while the error waits for the socket.** The same held for an error in the output buffer of a client that was not reading.
Test: `doesNotUnlockWhileTheRefusalWaitsForTheSocket`.

**Fixed for one second on a connection that pipelines.** A grace period had been rejected because it would refuse prompt retries. But a retry can be
recognized: it writes a key whose write has failed. For one second, which covers two retransmissions, a write to any other key of the slot is refused,
until such a retry. The first attempt demanded equal arguments, and refused a client that wrote a newer value instead, which `PipelineOrderTest` forbids.
**Cost:** a client that does react with another key gets one more `TRYAGAIN`. Test: `refusesADelayedUnlockForOneSecondOnAConnectionThatPipelines`.

**What remains.** If a connection has never sent two commands together, its delayed unlock equals, in bytes and in time, that of a sequential client
which has read the error. The manual promises that this one runs, and a deletion after `NOSPACE` relies on it. The same holds for any connection after
any fixed period. `doesNotUnlockIfTheNetworkDelaysTheUnlockUntilTheRefusalIsWritten` shows it, and is expected to fail.

**Replaced** in 0.3.0; see [ordered commands wait](../ordered-commands-wait.md).
