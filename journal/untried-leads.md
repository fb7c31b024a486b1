# Suspected bugs that nobody has tried

Independent model testers and fixers noted these from reading the code. None has been shown on real processes unless it says so. Delete a line once it has been tried.

| Area | Lead |
|---|---|
| Router | A request that ends one member is sent on to the others. No such request is known, and a router cannot tell that crash from any other. |
| Tokens | `Pool.createKey` searches about 16,000 keys for each participant on the event loop, in each stored reply that the router checks. |
| Router | `StoredReplies` keeps a large reply without credit during `TXNVOTES`. |
| Tests | Random seeds do not kill the mutant `TokenReadBesideDescendant`. Two ported regression tests allow 15.6 s and 18 s for an error, where their originals allowed 6 s and 10 s, and a third needs `group recover`. |
| Tests | Under another schedule, `LoadSplitTest` failed once (seen, not traced). In 1 of 25 seeds, a scrub outvotes the copy during `DamageScenario.repairFromAlteredStore`, which `DisputeResolutionTest` does not expect. `OperatorRecoveryTest` excuses one `BADTOKEN` of a participant, which is a known issue. |
| Tests | `RestartSkipTest` does not catch the mutant `MoveWithoutRestartSkip`. |
| Tests | In a run of all 817 mutants at 63aca984, `ForgetDiscardedFragments` and `RefuseRetryOfKeptWrite` were not caught, and `RefuseRetryWithLowSpace` and `OmitEntryOfPart` did not compile, which `--check` does not detect. |
| Tests | Seed 9200453 at 1b4d340d closes a store with an open snapshot. By the code, `ReceiptService.readRows` leaves one open if the store is damaged before its read; a real store releases it on closing. |
| Tests | At a load average of 170, `CommandLimitsConcurrentCollectorTest` once got no reply within two minutes on one of many connections (seen, not traced). Equal concurrent draws of `HRANDFIELD` each run, which may be the cause. |
| Tests | In `InProcessClusterTest`, a coordinator twice closed the connection of an admin request in a test that restarts it (seen, not traced). The test now resends that request, as the CLI does. |
| TLS | A chain with an expired intermediate under the trusted root and a valid one under another root may pass the check at the start, and then fail each connection. |
| Receipts | After lost metadata with an absent group, receipts may expire after 5 minutes instead of 30. |
| Requests | 300 small trades on the same 16 keys committed about 3 per second on a busy host, and `HGETDEL` of a million names took 43 s (seen, not traced). |

These arguments that no fix exists await an independent attempt to refute them:
the replacement argument for [former coordinators that keep running beside their copies](bugs/coordinator-returns-to-former-directory.md#after-an-operators-command), whose run is also untested, and [the entries that earlier libraries evict](bugs/evicted-entry-hides-lost-write.md).
