# Replies that wait for a commit

## Problem

A primary limited its uncommitted log entries and its tail index, and that seemed to limit the replies that wait for a
commit. But a retry adds a reply and no entry. With both followers killed, six connections that retried one
`SET ... GET` of a 4 MiB value ended the primary with `OutOfMemoryError` within 40 s. That turns an outage of two members
into one of three. Reading the code found it; the simulator does not measure memory.

## Options

| Option | Assessment |
|---|---|
| Answer a duplicate of a committed write at once | Leaves the duplicates of uncommitted writes, as in this case |
| Drop replies after the router's timeout | The node does not know that timeout, and a burst would still be unbounded |
| Count the bytes, and hold new writes at the limit | Chosen. It is the rule for a full log, and costs two additions for each write. |

Only the last was built. Its limit equals that of the tail index. `FollowerOutageTest` fails without it.

## Remaining risk

Requests below 16 KiB are limited by their number, so a full admission queue can hold 256 MiB, against a smallest heap of
320 MiB. Floods of 15 KB and 16 KB writes through 4, 6 and 8 routers, also with the primary or both followers paused, did not
end such a node.
