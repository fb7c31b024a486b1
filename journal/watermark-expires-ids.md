# The watermark alone expires a request ID

## The problem

Release 0.2.0 refused an old UUIDv7 in two ways: below the shard's replicated watermark, and below a cutoff that it computed for each write
and stored as that ID's record. The cutoff chose among the members' clocks, the router's, the coordinator's, and an uptime that the member
file carried across restarts. [Each source](expired-request-id-executes.md) closed one case, and two cases remained as known issues.

## Why no rule refuses every old ID

Take a shard whose last write was at time T, and a retention of one hour. Every host reboots, and its clock then shows T plus a day. An unused ID of time T arrives.

| Run | Truth | Needed outcome |
|---|---|---|
| A | The hosts were down for a day | Refuse it |
| B | They were down for seconds, and their clocks are wrong | Execute it, or no purchase works |

The disks, clocks and messages are the same in both runs. A router whose clock is behind, and members whose clocks are ahead, are a second
such pair. Executing is the safe side, because the record then prevents a second effect. Valkey has no request IDs to compare with.

A caller who needs a deadline has an exact way without a clock: `CANCELREQUEST`.

## Options

| Option | Result |
|---|---|
| Advance the watermark only when records are freed | The least code. A shard without records keeps the watermark 0, so it accepts an ID of any age. Rejected by reasoning |
| Also advance it when an old ID arrives, by confirmed clocks only | A new cluster would accept an ID of last year for ten minutes. Rejected by reasoning |
| Advance it to exactly the refused ID | A sender whose clock is behind would cause one range deletion for each request. Rejected by reasoning |
| Advance it to the end of the ID's batch, if that batch is due | Chosen. At most one range deletion for each batch, as if the ID had been accepted and freed |

Until two members' clocks are confirmed, a batch is due only if it also was at the last time that the shard has stored.

This removes the writing of refusals as records, the uptime, and the rule that one confirmed clock proves a downtime, with 11 mutants of
those rules. Stored refusals are still read.

The first version ended the primary in 2 of 400 seeds. No request had deleted a range of records before, and the rebase of a worker's result took that
range for a record.

## Costs

- An ID is accepted for up to a tenth of the retention longer. One that aged during a downtime is accepted for ten minutes after the start.
- A wrong refusal now covers the rest of the ID's batch, so it can outlast the correction of the clocks by a tenth of the retention. It needs
  two members and the router that are ahead for over ten minutes, or a shard without any write whose members and router all start ahead.

`WrongClockTest` and `ExpiryDuringDowntimeTest` check that such an ID runs once, that a cancelled one never runs, and that all expire later.

A review proposed to refuse at the exact cutoff once the clocks are confirmed. It was not built: an exact watermark makes each late ID a range deletion and, after an `ERASETAG`, a purge of the store. Stored refusals
would bring back the second mechanism that this design removed, and `CANCELREQUEST` could no longer answer for such an ID.
