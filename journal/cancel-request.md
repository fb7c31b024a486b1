# Cancelling a request ID

**Problem.** The only way to learn the outcome of a timed-out write was to run it. A router needs the opposite for a plain write that got `TIMEOUT`.

**`CANCELREQUEST`** stores an ordinary request record whose reply is an error. It needs no new row format, and moves and expires like any record. A node of 0.2.0
finds a record of another command, and replies `REQIDREUSED`. The new error has the same prefix, so released clients already treat it as "not applied".

| Question | Chosen | Rejected, and why |
|---|---|---|
| An expired ID | `REQIDEXPIRED` | 0 or 1, either of which can be wrong once the record is gone |
| The cancellation's own ID | Unused, because a repetition finds the cancelled record | Storing it: with the cancelled ID as its own, it would overwrite that record |
| In a transaction or a batch | Not allowed | A batch admits all of its IDs first, so a later write would run after its cancellation had replied 1 |
| A router's own cancellation | A `TXN` whose guard fails, under the write's ID | `CANCELREQUEST`, which a 0.2.0 primary does not know, so a slot would stay blocked during an upgrade |

The refusal of an ID that is too far in the future is not stored, so it resolves nothing.

**Tests.** `RequestCancellationTest`, and `CancelRequestTest`, which races writes with their cancellations on a real cluster.
