# The simulator excused disputes and refusals that no fault justified

**Found by** an independent model's review of the changes to tests and checkers. No product bug was hidden in the seeds that ran after the fix.

| Check | Was | Is |
|---|---|---|
| Disputes | The simulated operator resolved a dispute if a store had ever been copied | `DisputeChecker` fails any run or scripted test at the first report of a dispute without an altered store, and either three digests or an unconfirmed copy in the majority. It tracks installations and confirmations itself |
| A lost host | It returned if any host's state file had a dispute, even a former member's | It returns if the serving primary has one |
| `NOSPACE` | It was allowed forever after one volume limit in the group | It needs a limit on that member, or a peer's last report of one. A member must notice the end of a limit within four reports to each peer |
| `RepairTest` | Three tests waited only for a verified log | The member must also answer a fresh read of its intact shard, and be neither blank nor verified |

A first `DisputeChecker` rejected a justified dispute: the shard had moved away and back during its scrub, and the checker used the origin of the new stores.

**Not restored.** `RepairTest` cannot wait for a verified member, and the simulator still runs `group recover` for a blank member beside a restarted one. At commit 48bf49c7 both passed only
because a member without its stores counted as verified, and a blank member's reply counted in appointments. Both lost data.
