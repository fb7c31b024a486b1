# Online splits: implementation decisions

[docs/operations/moves.md](../docs/operations/moves.md#splits) describes the result. These decisions differ from the first design.

| Decision | Reason |
|---|---|
| One log entry, `Split`, with no `SplitBegin` and no split ID | The coordinator polls the members until each has cloned the store. Preparation has no durable effect, so a crash needs no abort path, and a rebuilt coordinator learns the split from the primary's reports. |
| Nodes do not check the slot of each key | A shard ID determines its slots, so the existing generation check suffices. |
| The router pushes `["shard", id]`, and `CALL` names no shard | The format of `CALL` stays that of release 0.2.0. |
| A token keeps an ancestor's entry beside those of its children | Each child can refuse the entry after a forced recovery, even if the session has used the sibling first. |
| A client with one entry per root shard gets a folded sequence, which never rises | The use of one child cannot hide the lost write of the other. Its reads of children are fresh, and its refusal after a recovery depends on the routers' wall clocks. |
| A child's backup chain continues its parent's | A split uploads no new base. |

Stores are cloned before the log entry and trimmed after it. In an earlier implementation, which is not in this history, the slowest write took 27 to 40 ms in a
split and 23 to 30 ms in a move. That comparison has not been measured for this implementation.

## Bugs that the simulator found

- A child's store did not advance past the split's sequence.
- The trim used the wrong key layout for table `D`.
- An incomplete clone was deleted although it was the last copy. It is now repaired from the log, and counts as a copy of its parent.
- A rewrite from the cache restored a trimmed head.
- `changes` decoded the trim's range deletion as a change of a key.
- The balancer split shards that were about to leave their region.
