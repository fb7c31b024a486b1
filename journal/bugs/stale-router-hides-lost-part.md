# A stored reply from a cut-off router hides a lost part (open)

**Found by** an independent model tester of the tokens' summary, in 2 of 2 runs.

**Symptom.** The cluster's first forced recovery lost a trade's participant while one router reached no coordinator. A later session got the trade's stored reply through that router, and then
evicted the participant's entry. Its read there returned the value from before the trade. Before the eviction, it got `BADTOKEN`.

**Cause.** `StoredReplies` returns the participants unchecked if its router knows of no recovery, and the session's start time, which another router gave it, follows the recovery.

**Attempts.** None yet. The router could check the parts, or lower the summary, whenever the session's summary shows a recovery. A `CALL` client sends no summary before its first eviction.
