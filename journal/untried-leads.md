# Suspected bugs that nobody has tried

Independent model testers and fixers noted these from reading the code. None has been shown on real processes unless it says so. Delete a line once it has been tried.

| Area | Lead |
|---|---|
| Router | A request that ends one member is sent on to the others. No such request is known, and a router cannot tell that crash from any other. |
| Tokens | `Pool.createKey` searches about 16,000 keys for each participant on the event loop, in each stored reply that the router checks. |
| Router | `StoredReplies` keeps a large reply without credit during `TXNVOTES`. |
| Tests | Random seeds do not kill the mutant `TokenReadBesideDescendant`. Two ported regression tests allow 15.6 s and 18 s for an error, where their originals allowed 6 s and 10 s, and a third needs `group recover`. |
| Tests | With other seeds, 4 of 40 cases of `LoadSplitTest` miss a bound: a mean of 1.154, 17 shards in three groups, and twice a move after 150 s. Every mean was below the documented 1.2. In 1 of 25 seeds, a scrub outvotes the copy during `DamageScenario.repairFromAlteredStore`, which `DisputeResolutionTest` does not expect. `OperatorRecoveryTest` excuses two `BADTOKEN`s of its trading session, which is a known issue. |
| TLS | A chain with an expired intermediate under the trusted root and a valid one under another root may pass the check at the start, and then fail each connection. |
| Receipts | After lost metadata with an absent group, receipts may expire after 5 minutes instead of 30. |
| Requests | 300 small trades on the same 16 keys committed about 3 per second on a busy host, and `HGETDEL` of a million names took 43 s (seen, not traced). |
| Backup | Only `last-point` has a stopped archive's mark; if it is deleted, the mark returns only with the next election. No test has a scrub's difference in a group that was added after `backup stop`. |
| Backup | Copying lost points back into an archive that has continued may let the retention delete a needed checkpoint. |
| Recovery | The check of trades reads its pages one at a time, and made one `group recover` take 100 s instead of 11 s. Routers log each half-done decision several times a second. |
| Router | On a host without spare CPU, one router answered `CLUSTERDOWN` about 8 s into a zone's partition instead of 15 s, and `CLIENT LIST` once seemed to wait during a group's outage (both seen once). |
| Backup | While a backup runs, a scrub's difference travels only with a cut, so a stopped archive gets its mark, and `status` its problem, only in the next round (seen). `backup start` under 0.3.0 probably drops the list of stopped archives. |
| Backup | After a group's removal, `backup stop` may make a clean archive suspect that has replaced a deleted one under the same URL. |
| Commands | Over RESP2, `GETREPLY` nested the pairs of `HRANDFIELD ... WITHVALUES`, although the original reply was flat (seen once). |
