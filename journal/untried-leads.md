# Suspected bugs that nobody has tried

Independent model testers and fixers noted these from reading the code. None has been shown on real processes unless it says so. Delete a line once it has been tried.

| Area | Lead |
|---|---|
| Tokens | The `CALL` clients of `tools/promise_check` lack `TRANSACTIONS`, so they make no token reads, and would miss a bug in those. |
| Backup | `laterTrades` of a trade with three sides names only the home's key for a participant (seen once). |
| Backup | After forced recoveries, a replay of the feed differed in 303 of 700 keys beside reported gaps (seen once, with 0.3.0). |
| Disks | Coordinators that move to other hosts with their addresses, and then return to their former hosts, find intact continuity records there. |

These arguments that no fix exists await an independent attempt to refute them: the two limits in `docs/promises.md`
for tokens of the Java client of 0.2.0 and for `CALL` without `ENTRIES`.
