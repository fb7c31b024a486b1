# A close behind unread input

**Problem.** A client's kernel sends its close only after the input before it. After a stall, a router read ahead for 500 ms to find that close, and then
ran the writes anyway. Without credit it read nothing in that time, so an old write could replace a newer one.

**Rule.** After a stall with unread input, a write is sent only on evidence that the client is connected. `HiddenCloseCheck` decides, at the one place that sends.
The evidence lasts for the time of one stall. A write with a request ID needs it only after `--request-timeout` without progress.

| Option | Result |
|---|---|
| Close each such connection | Safe, but it disconnected a large `valkey-cli --pipe` at its first stall. That implementation is not in the history. |
| Wait until the input has been read to its end | Kept, but a stream above the memory never gets there |
| Read more than the kernels can buffer: the receive buffer and 16 MiB | Kept. Beyond the [first MiB](bugs/many-pipelines-run-serially.md), the credit is reserved at once, with the pool's overdraft, because connections with parts of it would deadlock. Each further stall costs as much again. |
| Wait until the client's kernel acknowledges a later reply; a closed socket resets instead | In 0.3.0, because it needs no memory. Removed: [a half-closed client](bugs/half-closed-client-overwrote-newer-value.md) acknowledges too. |
| Withhold the end of earlier replies, and send it byte by byte | Not built: it delays acknowledgements, and a first command has no earlier reply |
| Send TCP urgent data | Not built: a second urgent byte can put the first into the stream |

**The remainder in 0.3.0**, before queued input could move to a file. If the oldest write needs a resend and its connection is at the memory limit, an open and a closed client give the router the same input.
That write then gets `CLUSTERDOWN`, or `TIMEOUT` if it may be applied, and the error's acknowledgement lets the rest continue. Release 0.2.0 failed every write that had waited for 1.5 s.

A client that has closed only its sending side still acknowledges replies. It counts as connected until that close is read, and it can read every result.

**Measured** once each, with `valkey-cli --pipe` of 400 MB, one group and a router heap of 512 MiB. No run was disconnected.

| Values | Fault | Errors |
|---|---|---|
| 100,000 of 4 KB | None, on a cold cluster of two groups | 0 |
| 100,000 of 4 KB | A cold cluster, with one member paused for 4 s | 16 |
| 100,000 of 4 KB | All members paused four times for 1 s | 0 |
| 100,000 of 4 KB | All members paused for 10 s | 0 |
| 1,000 of 400 KB | All members paused twice for 2 s | 0 |

**Every send is checked.** After three `STALLED` refusals, a router had sent a plain write without the primary's stall check, so a pause of any length could follow. Such a send
now keeps the check, and may wait on the primary for 450 ms, like a first one, instead of 50 ms. A slow plain write that other writes of its keys keep overtaking waits until they stop.

**Tests.** `HiddenCloseTest`, `CreditWaitStallTest`, `StalledConnectionTest`.
