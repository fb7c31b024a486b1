# Seeds that combine the features

Release 0.3.0 passed its seeds beside dozens of losses and wrong answers. A seed's residue chose its features, so trades and expiry never met a forced recovery, and no seed erased, upgraded, read the feed or restored an archive.
Each seed now [draws them independently](../docs/internals/simulator.md#features).

## Choices

| Problem | Choice |
|---|---|
| One counter of the routers disabled the check for leaked intents in the whole cluster | A decision may stay only if its participant's prepare sequence is in a range that the simulator saw lost. The counter must be 0 without such a loss. |
| The checks of trades, expiry and erasure assume that no write is lost | Each is suspended only for the operations that began before a loss on their own shards. `check-trades` must then list the half-done trades. |
| A token's size is a constant, and a seed has few shards | Sessions pad their tokens with entries of unused shards, so the product's own eviction runs |
| A cluster whose coordinators alone support only level 4 starts at level 3 | Every process starts with the lower level, and restarts before the load |
| A point that arrived after the retention had passed it could not be restored | That needs a write in transit for days, so late writes are bounded by half of the retention |

## What they found

| Bug | Rate |
|---|---|
| [The feed stopped at a long value](bugs/feed-stopped-at-unarchived-chunks.md) | 1 seed in 75 |
| [A retry of a trade from level 4 hid a lost part](bugs/retried-trade-omits-participant.md) | 1 of 500 seeds with trades and a forced recovery |
| [Expired points were reported as missing](bugs/unrecorded-expiration.md) | 2 seeds of 5,000 |
| [A retry got an erased reply](bugs/joined-retry-returned-erased-reply.md) | 1 of 4,000 |
| [A recovery from a clone dropped logged writes](bugs/clone-missed-writes-with-unsaved-commit.md) | 1 of 9,000 |
| [A late point broke a resumed feed](bugs/late-point-in-resumed-feed.md) | 1 of about 15,000 |

## Mutants against seeds alone

| Mutant | First failing seed at that time |
|---|---|
| `MergeDropsEntry`, `DiscardOtherEntries`, `OmitParticipantEntry` | 43, 43, 140 |
| `OmitEntryOfPart` | None of 700; 105 once sessions read two wallets after the recovery |
| `CancellationProvesTerm`, `TokenCallWithoutTransactions` | 19, 29 |
| `ReadLaterWriteUnderLock` | None of 300 with trades, because a resolution is faster than the client's next write; 1 once the workload delayed it |
| `ReturnErasedReply`, `GuessUndatedWrite` | 5, 8 |
| `TokenCallOnSeveralSlots` | None of 600, although a fault profile isolates a member with a router at splits; 22 once `SplitReaders` read through that router |
| `IgnoreLaterGap` | None of 120 with a backup; 5 once backups stopped more often, and a player's restore was checked again at the end, with its profile |
| `KeepVotesOfRetry` | None at first; 25 once new sessions retried each half-done trade |
| `TokenReadBesideDescendant` | None of 1,000, even with `SplitReaders`. A wrong answer needs an unfolded parent beside a folded child, and a sibling without a write since the split. Its scripted test missed it too, and has a new case. |

## Open

Seed 400026 fails `Liveness` at b0839ea2. One follower is rebuilt, the other's disk is emptied, and the metadata is rolled back four times. The primary then stays in term 1 and asks for a new term, which it never gets. It
sends its verified follower no further entries, and `status` says that no running member can prove that it has every committed write. The simulated operator's conditions do not cover this state. It has [its own entry](bugs/readmission-beside-a-lost-disk.md).
