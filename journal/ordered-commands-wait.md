# Ordered commands wait for their results

## Problem

A router answered every command within 1.5 s, and then tried to keep the rest of a failed pipeline from running. RESP does not mark the end of
a pipeline, so it guessed: it held the slot for a second, and hashed writes to recognize their retries. Each fix exposed another case. With a
router cut off for 3 s, an unlock ran without its save for 28 to 32 of 40 players. Stock clients also got errors without any fault.

## Options

A client can have two of these: a bounded wait, nothing running behind a failed write, and a connection that recovers. Five libraries sent
`[save, a write on another slot, unlock]` to a mock server:

| Policy | Result |
|---|---|
| An error, then a close | ioredis and Lettuce resend the unlock alone |
| Refuse the slot permanently | No client recovers |
| Close without a reply | The other write ran up to 7 times in an outage of 4 s |
| **Wait** | Each ran once, in order |

The holds are in release 0.2.0 (`PipelineFailures`, `FailedWrites`).

## Design

The dispatcher repeats an ordered request with one ID. Its wait ends in these ways:

- **A long outage** (`OutageReporter`, `ShardOutages`). The coordinator's report alone is not enough: a coordinator that is cut off from the
  groups would stop a cluster that serves. The router therefore probes each reported shard. A failed probe counts only for its epoch. The first
  version lacked that, and refused a read directly after a successful `group recover`.
- **A sent write** gets `TIMEOUT` and blocks its slot (`WriteResolver`). The cancellation is a write without effect under the same ID, which
  nodes of 0.2.0 execute too. A resend that gets `NO_SPACE` or `BAD_TOKEN` takes the same path, because it would otherwise wait for an operator.
- **Skipped writes** (`SkippedWrites`) cover the input up to a byte offset, which includes the socket's receive buffer. At first a
  skipped write covered nothing itself, so that a busy connection would always recover. An unlock then ran while the error of its save was
  unsent. When every skipped write covered further input, a slot written every 5 ms still refused 835 of 835 writes 8 to 13 s after the
  outage. Now only the writes that the first error covers do so. On a connection that always had unparsed input, that error still covered a whole
  receive buffer of later input. Its coverage now ends with the next read that empties the socket.
- **A closed connection** without progress for a request timeout sends nothing further. The first version missed the wait for input
  credit, so an old save overwrote a newer one 20 s after the close.

Each retry of a client had hidden a way to wait forever. A write that a responsive primary does not answer is now sent again. A write that the
primary has returned three times for a stall is sent without that check. A move's throttle now admits a plain write after 3 s, like any other.

## One group down

One connection sent 500 `SET ... GET` a second in an open loop, with log-uniform keys, half of them in a group whose members were paused. Each
reply was checked, and none was wrong. Two routers, one for each setting, ran at the same time on 4 cores of a busy machine. The table has
the slowest reply for the **healthy** group in each of three runs, from the intended send time.

| Setting | Pause of 5 s | Pause of 25 s | Errors for the paused group |
|---|---|---|---|
| Default | 8.4, 5.2, 5.1 s | 17.1, 17.1, 17.2 s | None; about 6,000 to 6,600 |
| `--ordered-timeout 1500ms`, counted from the parsing | 4.1, 3.7, 3.7 s | 11.2, 12.6, 10.7 s | About 400; 6,200 to 6,400 |
| The same, counted from the read | 1.54, 1.52, 1.51 s | 1.53, 1.52, 1.53 s | 900 to 1,500; 6,200 to 6,400 |

The healthy group had no error. The second row was a wrong guess: each window of the backlog waited for its own timeout. With coordinators and
nodes of 0.2.0, a pause of 5 s gave no error or wrong reply by default either. Such a coordinator reports no outage, so commands then wait without a limit.

## Deep pipelines on a cold cluster

`valkey-benchmark -c 50 -P 1000` sometimes got `TIMEOUT`. With six new storage nodes on one busy core, 0.2.0 failed 3 of 3 runs within 2 s.

Each connection began with a window of 64 writes, and the windows shrank only after slow *answers*. About 2,000 to 2,900 deadlines were
therefore running before a cold primary had answered much. After 450 ms the connection counted as stalled, so each of its writes could wait
only 50 ms on the primary: 1,639 to 1,783 were returned as `STALLED`, and queued again until their deadlines.

Without deadlines, 2 of 2 runs of 100,000 writes completed, in 54 and 60 s. A third, beside two more busy loops, had no error when it was
stopped after 70 s. The congestion window is gone. The limit on large writes in flight moved to the dispatcher, and covers unpipelined ones too.

**Remainder.** Those runs still had 1.7 and 2.2 `STALLED` refusals for each write. Giving a resend the whole 450 ms might halve that, but widens
the window in which a closed connection's write can run. It was not tried.

## Stopping a router

An error before a close makes clients resend an unlock alone, so `SIGTERM` no longer refuses the commands that have not started. A limit of 20 s
for finishing them cut a pipeline after 1,871 of 2,000 replies on a loaded machine. A connection now continues for as long as it makes progress.
