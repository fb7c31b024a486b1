# A stored reply from a cut-off router hid a lost part

**Found by** an independent model tester of the tokens' summary, in 2 of 2 runs.

**Symptom.** The cluster's first forced recovery lost a trade's participant while one router reached no coordinator. A later session got the trade's stored reply through that router, and then
evicted the participant's entry. Its read there returned the value from before the trade. Before the eviction, it got `BADTOKEN`.

**Cause.** `StoredReplies` returns the participants unchecked if its router knows of no recovery, and the session's start time, which another router gave it, follows the recovery.

**Fix.** An unchecked reply lowers the session's summary to the initial one, which is all that this router knows. That needs no message, and the libraries already apply a pushed summary.
Checking every reply would add two round trips in clusters that have never had a recovery.

**The same mistake elsewhere.** Such a router also let the vote replace the summary as the participant's entry. The lookup of a trade from after the recovery then hid the session's own lost write on an evicted shard.
The router now checks the parts if the entry of one is the summary.

**Cost.** Two more round trips for a stored reply whose participant the session has evicted.

**Test.** The three tests of `TradeRecoveryTest` whose router has missed the first recovery.
