# Suspected bugs that nobody has tried

Independent model testers and fixers noted these from reading the code. None has been shown on real processes unless it says so. Delete a line once it has been tried.

| Area | Lead |
|---|---|
| Router | A request that ends one member is sent on to the others. No such request is known, and a router cannot tell that crash from any other. |
| Tokens | `Pool.createKey` searches about 16,000 keys for each participant on the event loop, in each stored reply that the router checks. |
| Disks | `revokeUnreportedJoin` may let an outdated disk ID outrank a later replacement. |
| Router | `StoredReplies` keeps a large reply without credit during `TXNVOTES`. |
| Expiry | A delayed first probe of the clocks, with one member down, may lengthen relative deadlines. |
| Tests | Random seeds do not kill the mutant `TokenReadBesideDescendant`. Two ported regression tests allow 15.6 s and 18 s for an error, where their originals allowed 6 s and 10 s, and a third needs `group recover`. |
| Tests | Under another schedule, `LoadSplitTest` failed once (seen, not traced). `OperatorRecoveryTest` excuses one `BADTOKEN` of a participant, which is a known issue. |

These arguments that no fix exists await an independent attempt to refute them:
[a primary that an operator replaces while the coordinators run elsewhere](bugs/coordinator-returns-to-former-directory.md), [a zone's crash below level 5](bugs/zone-crash-begins-an-epoch.md),
[a readmission beside a lost disk](bugs/readmission-beside-a-lost-disk.md), [a rebooted node beside an isolated router](bugs/isolated-process-and-restarted-node.md), and [the entries that earlier libraries evict](bugs/evicted-entry-hides-lost-write.md).
