# A lookup by a library of 0.3.0 hides a trade's lost part (open)

**Found by** an independent model tester of the tokens' summary.

**Symptom.** After `GETREPLY` at level 5, a session that already had an entry for a participant's shard read the value from before the trade, which a forced recovery had lost there. All three libraries showed it.

**Cause.** The library keeps its earlier entry, and the router does not refuse the lookup.

**Attempts.** None yet.
