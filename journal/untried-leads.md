# Suspected bugs that nobody has tried

Independent model testers and fixers noted these from reading the code. None has been shown on real processes unless it says so. Delete a line once it has been tried.

| Area | Lead |
|---|---|
| Tokens | The libraries' `raiseEntry` keeps the maximum of parallel calls, which may hide a forced recovery as `TOKENMERGE` does. |
| Tokens | The libraries of 0.3.0 erase a folded entry after a syntax error. |
| Tokens | `SessionToken.foldOtherEntries` may evict a child and keep its parent. It needs a full token, a stale router, and a follower that restarted just before the split. |
| Tokens | A client that keeps merging its tokens may keep a folded entry permanently, and such a token may hold fewer than 40 shards. |
| Tokens | The recovery checker of `tools/promise_check` may report the refusal of a repeated write's folded token, and its `CALL` clients make no token reads without `TRANSACTIONS`. |
| Trades | A read-only `TXN` whose locks are refused repeats its optimistic attempt without a limit. |
| Router | The callback of a spilled reply may run after its connection has moved to another event loop. Spills and half-closes were not tried with NIO. |
| Router | Input that arrives after a `TIMEOUT` runs once that write is resolved, although P6 names only `NOSPACE` and `CLUSTERDOWN`. |
| Backup | `laterTrades` of a trade with three sides names only the home's key for a participant (seen once). |
| Backup | After forced recoveries, a replay of the feed differed in 303 of 700 keys beside reported gaps (seen once, with 0.3.0). |
| Disks | Coordinators that move to other hosts with their addresses, and then return to their former hosts, find intact continuity records there. |

These arguments that no fix exists await an independent attempt to refute them: [the pipeline at `SIGTERM`](bugs/sigterm-cuts-arriving-pipeline.md), and the two limits in `docs/promises.md`
for tokens of the Java client of 0.2.0 and for `CALL` without `ENTRIES`.
