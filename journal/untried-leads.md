# Suspected bugs that nobody has tried

Independent model testers and fixers noted these from reading the code. None has been shown on real processes unless it says so. Delete a line once it has been tried.

| Area | Lead |
|---|---|
| Tokens | A connection's first call after `pool add` carries no entry of the new pool, so a resumed session may miss a forced recovery there. |
| Tokens | The `CALL` clients of `tools/promise_check` lack `TRANSACTIONS`, so they make no token reads, and would miss a bug in those. |
| Disks | Coordinators that move to other hosts with their addresses, and then return to their former hosts, find intact continuity records there. |
