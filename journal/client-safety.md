# Request digests and blocking callbacks

## Field order

The order of `Map.of` differs between JVM processes, so a receipt that another game server repeated got `REQIDREUSED`.

| Option | Result |
|---|---|
| Sort in the Java client | Helps no other client, changes the stored field order, and breaks the stored IDs of callers with a `LinkedHashMap` |
| Sort on the primary | Compares byte arrays for every save |
| Add the hashes of the pairs | Chosen. It hashes the same bytes as before. A repeated field makes the order significant, so the name hashes are sorted to detect one. |

A format 1 digest depends on an order that was not stored. On a mismatch the primary computes that digest for every order if this
hashes at most 512 KiB, which covers six short fields (720 orders), and otherwise for the order as sent. A larger format 1 write in
another order gets `REQIDREUSED` as it did before, and is not executed again.

## A callback that blocks

One `join()` in a callback stopped the I/O thread, and with it the timer that enforces the call timeout.

| Option | Result |
|---|---|
| Complete futures on a thread pool | `join()` would work, but every call pays for a thread switch, and callbacks lose their documented thread. Not built or measured. |
| Futures that refuse to wait on an I/O thread | Names the mistake at once, but misses `allOf(...).join()`, latches and locks |
| A watchdog that fails overdue calls | Covers every kind of blocking, but only after the timeout |

The client has the last two. A single watchdog thread is not enough, because the callback of a call that it fails may block as well.

## Errors in a session

`WRONGTYPE` reveals that a key was replaced, but a `SESSION` error has no element for a token. Wrapping errors in the reply array would
stop client libraries from raising them, so the token is appended to the error text. An error never creates an entry: a deposed primary
can answer one without a commit, so its sequence may precede acknowledged writes.
