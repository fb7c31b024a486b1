# Writes that a close leaves in the client's kernel

Recorded by an [independent check](independent-check.md): of 100 pipelined writes of 40 KB, followed at once by a close, 8 ran.

Five repetitions on real processes ran 8 to 12. At the close, the client's `TIOCOUTQ` showed that the router's kernel had acknowledged only 0 to 4 of
them. The first reply reaches a closed socket, whose kernel resets the connection and discards the rest. The router never receives those bytes, and
has acknowledged none of those writes.

No router can run them all. It would have to withhold every reply until the end of the input, which RESP does not mark, and a client that waits for a
reply would hang. Withholding for a fixed time, with more read-ahead, would help only on a fast link, and would cost every pipeline latency and
memory; it was not built. The manual now says to read the replies first.

`CloseWithUnreadReplyTest` shows the loss, and is expected to fail.
