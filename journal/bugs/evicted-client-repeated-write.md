# A paused client was closed, and its resend overwrote a newer value

Found by an independent model tester of histories. redis-py pipelined a `SET` and eight reads of 7 MiB, and its process paused. Other clients needed memory, so the router closed the connection. redis-py then sent the pipeline again.

**Cause.** The eviction did not ask whether a plain write had run. The write timeout did, but forgot that write at any idle moment, although a client may pause between two parts of one pipeline.

**Fix.** A connection that has ever sent a plain write is not closed for its memory. An eviction frees one thing instead, and the pool goes on to the next holder:

| The connection holds | Eviction |
|---|---|
| Unread replies | They move to an unlinked temporary file (`SpillFiles`), and are sent from there |
| An incomplete request, or an open `MULTI` | It gets `CLUSTERDOWN` once its end has arrived, so that the writes behind it do not run |
| Mostly queued input, behind unread replies | The rest of the pipeline gets `TOOLARGE`. This applies to every client. Before, [blocking pipelines were reset](blocking-pipelines-were-reset.md). |

| Other option | Why not |
|---|---|
| Keep the replies in memory | A dozen paused clients would stop all large commands |
| Replace the replies by errors | One is partly sent, and a deletion behind a read has already run |

The router also closed a connection whose unanswered write's request ID had expired, which made a client resend its whole pipeline. That write now gets `TIMEOUT`, and blocks its slot like any other.

**Cost.** A router may write up to 4 GiB of temporary files, with players' data, to `java.io.tmpdir` or `/var/tmp`. It uses no tmpfs, and leaves 1 GiB free. Without that space, large commands wait for the paused clients.
A client that has written is no longer closed for reading nothing, and keeps up to 1.5 MiB in the channel's buffer.

**Tests.** `ConnectionLifetimeTest.keepsAClientWithAWriteWhoseUnreadReplyAnotherClientWaitsFor`, `skipsTheIncompleteSaveOfAPausedClientAndItsUnlock`, and `PipelineFailureTest.keepsTheConnectionIfTheIdOfAnUnansweredWriteHasExpired`.
