# Suspected bugs that nobody has tried

Independent model testers and fixers noted these from reading the code. None has been shown on real processes unless it says so. Delete a line once it has been tried.

| Area | Lead |
|---|---|
| Router | A request that ends one member is sent on to the others. No such request is known, and a router cannot tell that crash from any other. |
| Router | Thousands of paused clients that have written may fill the credit pool with what no eviction frees: queued input, and finished replies behind a started command. |
| Trades | Beside locks of 400 ms, a write of two keys is overtaken about three times. With other seeds, the schedule of `TradeStarvationTest.requestForBothKeysEndsBesideTheTradesOfADistantRouter` exceeds its 1.9 s in 6 of 25 runs, by up to 0.5 s (seen in the simulator). |
| Tokens | A connection's first call after `pool add` carries no entry of the new pool, so a resumed session may miss a forced recovery there. |
| Disks | Coordinators that move to other hosts with their addresses, and then return to their former hosts, find intact continuity records there. |
