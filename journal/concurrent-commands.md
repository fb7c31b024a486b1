# Concurrent administrative commands

## Problem

A client repeats its request every 500 ms, and the coordinator executed each repetition like a new command. Each command was
idempotent by itself, but not once another command had changed the state. Two cases were reported: a canceled drain resumed, and
`node replace` exited with 1 after a switchover. Going through the other pairs found the rest of this table.
`ConcurrentCommandTest` runs them with and without a coordinator failover; 24 of its 25 cases failed before the change.

| Repeated request | Command in between | Before | Now |
|---|---|---|---|
| Drain | Cancel | Resumed | Fails as canceled, also if it had yet to begin |
| Drain | Remove | "No such group" | Succeeds |
| Cancel, `balancer on`, `fault lag`, with a lost reply | Its opposite | Undid the later command | Gets its stored result |
| Remove that had failed | Drain | Removed the group | Gets its stored failure |
| Replace | Switchover, or replacement of another member | Exit code 1 | Succeeds |
| Replace | Return of the former member | Replaced it again | Fails, and changes nothing |
| Switchover | Switchover | Switched again | Fails, and names the primary |
| Recover | Switchover | Exit code 1 | Succeeds |
| Recover | Recover | Both kept setting their own consent | The earlier one fails as superseded |

`cluster init` and `cluster upgrade` only move forward, and a move already had a stored request ID. `node check-stop` reserves
nothing, so two checks of one group can both succeed; that is documented.

## Options

| Option | Verdict |
|---|---|
| The client starts once, and then polls with a read-only command | A lost first reply still repeats the start, and a poll cannot tell its own drain from a later one |
| One request ID for each kind of command in the group's record | Fixes the reported replacement, but not two commands of one kind |
| A stored record for each request | Chosen. Every reply already waited for a write to the store, so it adds no round trip |

Only the third was built. It keeps 256 running and 256 ended requests. A client that is suspended for more than 256 later changes,
or whose coordinators lose their metadata, is executed anew.

## Wrong guesses

- Eviction by creation order dropped a long drain's cancellation with the very next command. The order is now that of the last change.
- Storing the result of `move` froze its progress at `COPYING`. Moves answer from their own record.

## `cluster start-node`

It waited for the HTTP port, which opens before the data directory. Probing the main port instead logged a warning about TLS at each start.
It now waits for the new page `/started`, and then up to 3 s for
`/ready` or the coordinator's verdict. A process that runs but is refused by the coordinator prints the reason and still exits with 0:
the return of a former member, and a rebuild of the coordinators, both begin with such a process.
