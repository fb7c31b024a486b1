# Writes that a close leaves in the client's kernel

Recorded by an [independent check](../independent-check.md): of 100 pipelined writes of 40 KB, followed at once by a close, 8 ran.

Five repetitions on real processes ran 8 to 12. At the close, the client's `TIOCOUTQ` showed that the router's kernel had acknowledged only 0 to 4 of
them. The first reply reaches a closed socket, whose kernel resets the connection and discards the rest. The router never receives those bytes, and
has acknowledged none of those writes.

**Fix.** `ReplyDelay` withholds the first replies of a pipeline that has a write and at least 8 KiB, while its input keeps arriving, for at most 400 ms. The
connection reads up to 16 MiB ahead meanwhile. On real processes, all 100 writes then ran in 5 of 5 repetitions, as did 300 writes of 40 KB.

**Cost.** The first replies of such a pipeline wait until it is parsed, or its input has paused for 5 ms, or for 100 ms inside a request.

**What remains.** If a reply is already unread at the close, the client's kernel discards its unsent bytes at once, and no router can run them. That includes a
pipeline which outlasts the delay, or has 64 KiB of replies before its end. The delay must be finite, because a client may be waiting for a reply.

**Tests.** `CloseWithUnreadReplyTest.withholdsTheFirstReplyWhileAPipelineOfWritesIsArriving`; `runsWritesThatWereStillInTheKernelOfTheClient` is expected to fail.
