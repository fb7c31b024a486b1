# The list of half-done trades hid its gaps, and damaged binary keys

**Found by** an independent model tester of the operator's tools. No release has the command.

| Symptom | Cause | Fix |
|---|---|---|
| "Found no half-done trade" for a trade from before the upgrade, which an old disk had lost | The caveat was printed only once receipts had been discarded | A shard's marker row shows whether its first trade had receipts, and the report says so |
| The same for a home that an inconsistent restore had lost | A home counted as lost only after a forced recovery | It is checked by [its sequence](complete-trade-listed-after-upgrade.md), like a participant |
| Two players' keys were printed alike | They were decoded as UTF-8 | They are printed as `changes` does |

**Test.** `TradeCheckAfterUpgradeTest`, `TradeReportTest`.
