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
| Rolling upgrade from 0.3.0, with the rollback | 134,450 | Two `session read before a seen trade`, both of a legacy session through a router of 0.3.0: [that release's bug](bugs/call-without-transactions-misses-trade.md). This mode now has no legacy session that trades. |
