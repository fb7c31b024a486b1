# An unlock ran behind a skipped save whose error was unsent

Found by an independent model tester of histories. After an outage, a save got `CLUSTERDOWN`, and the unlock behind it ran, although it had arrived before that error was sent.

**Cause.** A skipped write stopped later writes only if the slot's first error covered it. The chain was cut there so that a busy slot would recover, and P6 had been reworded to match.

**Fix.** Every skipped write covers the input until its own error is sent. P6 has its first wording again.

That alone never ends on a connection that alternates between a busy slot and others: each error waits for the reply before it, and the slot's next write arrives meanwhile. The replies have a fixed order, so an
error can be sent sooner only if the commands before it do not run. A chain that has outlasted its fault by `--request-timeout` therefore *drains* the connection: every new command gets `CLUSTERDOWN` until all errors are sent.
The timer decides only when that price is paid.

| Other option | Why not |
|---|---|
| Close the connection | redis-py and go-redis resend writes that have run. ioredis and Lettuce resend the unlock alone. |
| Stop reading until the errors are sent | The unlock has then arrived in the socket, so it only hides the fault |
| Drain at once, or while the shard is down | One dead group would fail the commands of healthy ones all the time |
| Drain with a backlog in the socket | It could refuse the whole rest of a bulk load |

The same change covers input that is still in the socket when a read has ended exactly between two commands.

**Cost.** A busy slot refuses writes for up to `--request-timeout` longer, and the connection's other slots then fail for one round trip. While a group is out of space, that can repeat at the same interval. In a stream that always
has a backlog, the slot's writes fail until the router has caught up.

**Tests.** `PipelineFailureTest.doesNotUnlockBehindALaterSkippedSaveWhoseErrorIsUnsent`, `slotRecoversAlthoughOneOfItsErrorsIsAlwaysUnsent`, `doesNotUnlockFromTheSocketAfterAReadThatEndedBetweenCommands`, and
`ShardOutageTest.overlappingErrorsOfADownShardStopNoOtherSlot`.
