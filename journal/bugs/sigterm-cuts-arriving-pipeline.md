# Limit: `SIGTERM` can cut a pipeline that is still arriving

Found by reading the drain while fixing [the loss of a socket's input](sigterm-dropped-socket-input.md). A stopping router closes a connection when it is idle, or after `--request-timeout` and one more
receive buffer. If the client is still writing a pipeline then, redis-py and go-redis resend all of it, including the plain writes that have run. Those can replace another client's newer values.

**Why no complete fix exists.** RESP does not mark the end of a pipeline. Take two runs in which a client sends `SET a 1`, the router executes and answers it, and then gets `SIGTERM`:

1. That was the whole pipeline, and the client never sends again. The router has to exit, at some time T.
2. It was the first part, and the client is paused until after T. The router must not exit, or the client's next write to the socket fails, and it resends `SET a 1`.

Up to T the router has identical input, because TCP does not show whether a delivered reply was read. The write ran before the signal, so it cannot be withheld. The resend arrives on a new connection without
a request ID, and equals a new `SET a 1`, which must run.

**An independent model tried to refute this,** and failed with each of these:

- *Learn from TCP whether the reply was read.* A few unread bytes do not change the advertised window.
- *Half-close, discard further input, and wait for the client's close.* An idle pooled connection notices the end only at its next use, so the wait has no end either.
- *End with bytes that the client does not retry, such as a protocol error.* The client of run 2 fails in its write before it reads them.
- *Hand the socket to the next router process.* A host that shuts down has none.
- *Close only after a quiet period.* It moves T, and the two runs remain.

It repeated the run on Valkey below, with the same result. The case is now a limit in `docs/promises.md`.

**A peer.** With Valkey 9.1.0 (`appendonly yes`) and redis-py 7.4.0 with its defaults, a `SIGTERM` and a restart between two chunks of a pipeline made its one `INCR` return 2. Without them it returned 1.

**Partial fixes that were rejected,** by analysis only:

- *Keep executing while input arrives.* A client that overlaps its commands is never idle, and looks like one long pipeline. It would delay the exit until a supervisor sends `SIGKILL`, which cuts off the replies of
  writes that have run. Today such a client gets each of those replies, and resends only writes that have not run.
- *Answer the rest with errors.* Errors are faster than the sender, so the connection is soon idle in the middle of the pipeline. Waiting longer gives an overlapping client errors for as long as the router waits.
- *Send an unsolicited error before the close.* A client that is still writing fails in its write, and never reads it. Other clients would take it for the reply to their next command.

**The safe way.** Send each write with `SESSION ... REQID`, as the Shardgate libraries do, or turn the stock client's retries off.

**Tests** of those two ways: `AbandonedWriteTest.resentWriteReplacesANewerValueOnlyWithoutARequestId` and `DrainedPipelineTest`.
