# The real-process checks and the features of 0.3.0

**Problem.** An audit by a model found that the promise checker sent neither `TRANSACTIONS` nor `SPLITS`, so each of its `CALL` reads was fresh. Its recovery rules accepted `BADTOKEN` for a folded entry
from before any loss, and a lost write on any group. No real-process fault load had cancellation, expiry, erasure or a backup, and the rolling upgrade was run only by hand.

| Decision | Reason |
|---|---|
| The checker keeps its own session entries, written from the protocol's page and compared with the Python client's | It must not import what it checks |
| A quarter of the `CALL` sessions still send no option | Routers have separate rules for the client of 0.2.0 |
| A loss names the shards that other groups served before and after it, in one generation | The recovery's own output would be the product's claim. A shard that moves or splits meanwhile counts as affected. |
| Each part of a trade in the recovery load starts with a key named after the trade | `cluster check-trades` prints one key of each part |
| P8 is checked without the point's time | The point follows the start of each write that it has, so it must have all that was seen before the latest of those starts |
| Four splits precede the others | With two random ones, only 8 of 27,071 attempts carried a child's entry |
| In the rolling upgrade, a set's restarts alternate with its own faults | The procedure forbids a restart beside another fault of the group. The other sets' faults overlap it. |

## Runs

All ran on 4 cores of a host with a load of 50 to 120, most beside a build or the simulator's tests.

| Mode | Attempts | Result |
|---|---|---|
| `recovery`, first run | 58,994 | 13 `valid token refused`. The checker was wrong: it did not know that the top byte `0x50` is open-ended too. All were legacy sessions on a split shard of the recovered group. |
| `recovery` | 63,869 | Passed, with 90 lost parts of trades |
| `restore` | 43,569 | Passed |
| `random --backup` | 27,071 | One timeout of a large write that began 0.2 s after the start, before any fault. No other violation. |
| `handoffs` | 15,445 | One timeout of a trade, also from the first 0.2 s. No other violation. |
| Rolling upgrade from 0.3.0, with the rollback | 134,450 | Two `session read before a seen trade`, both of a legacy session through a router of 0.3.0: [that release's bug](bugs/call-without-transactions-misses-trade.md). Legacy sessions were then kept out of the trades, which also hid every read through this release's routers. |
| The same, with an exemption only for such a session's read of one wallet through a router of 0.3.0 | 154,721 | Passed. 205 reads had the exemption, and none needed it. |
| `PreviousReleaseUpgradeTest`, with the build and the client libraries of 0.3.0 | | Passed, in about 19 minutes |
| `damage`, 4 minutes | 44,095 | Passed |
| `identity`, 4 minutes beside a build | 51,831 | **Failed** with two timeouts of reads in the first 8 s, before any fault. No other violation. |
| `handoffs`, second run | 16,696 | Passed |
| Soak of 6 minutes at 500 operations/s, first run | | Failed. The router refused its trades, which had no request IDs. `malloc_used_mib` of both sampled storage nodes, and one's descriptors, still grew. |
| The same, with request IDs | 56,192 trades | No wrong answer, and the memory was flat. **Failed**, because the storage nodes' descriptors grew from 260 to 413 and 451. They are table files, up to 36 in a store of 6 MB. Whether compactions bound them is not traced. |

The mode `--upgrade-from` has not run with these changes, nor has the soak of 30 minutes.

## Checks that had become weaker

Independent models found these by reading.

| Check | What it excused | Now |
|---|---|---|
| `LedgerWorkload` | A refused token of the original cluster, even before the restore | Only a refusal after the restore |
| The simulator's `ShardChecker` | Every reply to a cancellation that was delivered twice | The writer of each reply is checked, and the sequence unless another delivery may have run first |
| `ThirdCopyBatchingTest` | One slow reply | Each reply has the original bound. Short worker tasks replace the random ones of up to 6 ms, which had failed it. |
| `OutvotedPointRestoreTest` | It runs no restore | `ShardResolveTest` runs both commands after a real scrub |
| The ports of five earlier regression cases | One key instead of 100, 5 s of slack, no read while a group waits, clocks that were right at the cluster's creation | The original steps. Two bounds remain weaker than those of the originals, which predate the rules: an ordered command waits 15 s once, and `OldMetadataTest`'s group needs an operator. |
