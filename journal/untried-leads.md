# Suspected bugs that nobody has tried

Independent model testers and fixers noted these from reading the code. None has been shown on real processes unless it says so. Delete a line once it has been tried.

| Area | Lead |
|---|---|
| Tokens | The `CALL` clients of `tools/promise_check` lack `TRANSACTIONS`, so they make no token reads, and would miss a bug in those. |
| Backup | A copy with the same backup ID may add inconsistent points while its written groups do not answer. `import --follow` may print its cutover steps before it fails for a forced recovery. |
| Backup | A player's restore ignores a suspect checkpoint, so it may write an outvoted store's rows. A scrub's difference is lost to the backup if the shard moves before the next point. |
| Backup | `backup stop` just after a loss of the metadata says that no backup runs, and the backup then resumes. |
| Backup | `laterTrades` of a trade with three sides names only the home's key for a participant (seen once). |
| Backup | After forced recoveries, a replay of the feed differed in 303 of 700 keys beside reported gaps (seen once, with 0.3.0). |
| Backup | With one damaged copy of three, `backup inspect` says that the backup is complete, and does not mention the damage (seen). |
| Import | After a failed import, imported keys keep their deferred deadlines, and the error does not say so (seen once). |
| Import | A killed import's writes in transit are not cancelled if its repetition runs on another host. |
| Disks | Coordinators that move to other hosts with their addresses, and then return to their former hosts, find intact continuity records there. |

These arguments that no fix exists await an independent attempt to refute them: the two limits in `docs/promises.md`
for tokens of the Java client of 0.2.0 and for `CALL` without `ENTRIES`.
