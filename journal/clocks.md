# Clocks and request IDs

## The problem

A shard frees the records of old UUIDv7 IDs, and must then refuse those IDs forever. The first release decided that with the median of
three wall clocks, at once. Simulator tests showed three faults:

- One ID 30 days ahead and a two-second jump of the clocks freed that ID's batch, which put the watermark 30 days ahead.
- A stopped follower's clock was extrapolated without a time limit, so stopping it changed nothing.
- An ID with the maximum time was stored forever.

14 of the 17 cases of `WrongClockTest` fail on 9a8acca.

## Options

| Option | Result |
|---|---|
| A process clock (wall time at the start plus monotonic time) and the median | Ignores a step under a running process. Two members that *start* during the error have the wrong time at once, and keep it for ten minutes after the correction. Rejected by reasoning. |
| The same, but refuse no ID by the clock during the first ten minutes | Safe, but a new cluster would accept an ID of the year 10000 and would not honor a short retention. Not built. |
| Separate the reversible decision from the irreversible one | Chosen. |

Only freeing records is irreversible, and it is never urgent. It therefore waits for two *confirmed* clocks, whose wall clocks have run
for ten minutes without a step, and for the clock of the last router. Accepting an ID above the watermark is always safe, so a refusal needs
the agreement of every clock at hand. Each write carries its router's time, in 7 bytes, because three members that started with one wrong
time have no other evidence. If the router started with it too, the last evidence is the time that the shard stored with its last batch.

A refusal used to raise the watermark to the refused ID, which blocked every older ID. It is now stored as that ID's record. As a side
effect, a format 1 watermark that only refusals had raised is harmless. One that freeing raised must stay: a new ID of that time cannot be
distinguished from a retry of a freed one. Routers and the Java client instead replace their own IDs with the time that the error suggests.

## Wrong guesses

- Accepting the smallest step of the last ten minutes looked robust. A process that starts 31 days ahead, and then sees 10 days ahead and
  the right time, would confirm 10 days ahead. Every step restarts the period instead.
- With the earlier of two clocks as the limit for future IDs, one member that is a day behind and one that is down refuse every write.
- Without the router's clock in the time for freeing, two members that stay a day ahead free each new batch within a second. Senders
  that follow the suggested time would then drive the watermark a day ahead.
- Storing a refusal only for an ID without a record failed the property test: after the clocks stepped back, an ID that had got
  `REQIDEXPIRED` got its stored reply again. The refusal now replaces the record.

## The prefix `permanent:`

The prefix is not part of the ID, so a prefixed UUIDv7 gets both a permanent and an expiring record. Below the watermark it is refused
unless it has the permanent one. Accepting it would suit a payment provider whose receipts are old UUIDv7s, but a caller that answers
`REQIDEXPIRED` by adding the prefix would execute its write twice.
