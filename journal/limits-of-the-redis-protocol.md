# Three limits of the Redis protocol

Release 0.2.0 listed these as known issues, and narrowed each with a timer or an extra message. In each case, two runs give the server the same input
and need different outcomes, so they are [limits](../docs/promises.md#limits) with a safe way to do the job.

## An unanswered write follows a newer one

| Run | What happens | Needed outcome |
|---|---|---|
| A | X sends `SET k old`, times out and closes. The network delays those bytes. Y's `SET k new` is acknowledged. The router then reads X's command and its close | Drop it |
| B | Y's write is acknowledged. A script then sends the same bytes as X, and closes without waiting | Run it |

The router reads the same bytes at the same time, because RESP carries no time of sending. A stall of the router or a node is visible to that process, so a plain
write that waited through one is dropped if its client has closed. Lowering that threshold to zero fails run B, since every write waits somewhere.

The outcome of A is linearizable: X has had no reply, so its write is concurrent with Y's.

**Peer.** Valkey 9.1.0 was paused for 120 ms. X wrote and closed at the start, and Y wrote 100 ms later. With a value of 40 KB, X's replaced Y's acknowledged one in 20 of 20
trials; with 10 bytes, in 0 of 20.

**Safe way.** Guard the write with `REQUIREVERSION`, or give it a request ID and send `CANCELREQUEST` before the newer write. `LateWriteFenceTest` tests both, with a control.

## A close discards writes that the client's kernel has not sent

A socket that is closed with an unread reply, or that receives one afterwards, resets the connection and discards its send buffer.

| Run | What happens | Needed outcome |
|---|---|---|
| A | A client writes 100 commands and closes. Its kernel has sent 40 | Run 100 |
| B | It writes 40 and closes | Run 40 |

The server could avoid the reset only by sending no reply until the input has ended. A client that waits for each reply would then never get one, and it
sends the same bytes as one whose next segment is late. The 400 ms for which 0.2.0 withheld replies only moved that boundary.

**Peer.** Of 100 writes of 40 KB before a close, Valkey 9.1.0 ran 20 to 93, in ten trials.

**Safe way.** Read the last reply before closing, as `valkey-cli --pipe` does. Only an acknowledged write is promised.

## A session discards the token of an error

An error such as `WRONGTYPE` reveals a sequence above the session's token, and ends with the raised token. A client that ignores it then sends its old token to another router.

| Run | What happens | Needed outcome |
|---|---|---|
| A | Follower F is dead. Router 1 gets the error from the primary | Deliver it: a group tolerates one failed member |
| B | The other members, the coordinators and router 1 are dead, and there was no error. Router 2 sends the token to F | Answer: a surviving member serves token reads |
| C | A partition separates F and router 2 from the rest, including the coordinators. The client gets the error, and sends its old token to router 2 | Withhold the error, or refuse the read |

Router 1 and its two members have the same input in A and C, so they deliver the error. Router 2 and F have the same input in B and C, so they answer. A lease
would give up B, and make a promise depend on clocks. P2 holds in C, since the data is as new as the token that was sent.
Every member with a store that router 1 reaches, also of a former owner or a move's target, is [told first](session-read-after-error.md).

Valkey has no tokens to compare with.

**Safe way.** Continue with the error's token, or with `NEW`. The Java client does. `ErrorSequenceTest` tests it.

## Review

A model that had not written these arguments tried to refute them. It accepted the first two. It refuted an earlier form of the third, which had only two runs. A second review accepted this form for a member that router 1 cannot reach, if the coordinators are unreachable too.
It refuted it for a reachable member of a former owner, which is now told.
