# A write beside a `BADTOKEN` left no entry

**Found by** an independent model tester of histories, in all three libraries.

**Symptom.** After a forced recovery, a session sent a read and a purchase in parallel. The read got `BADTOKEN`, and the purchase was acknowledged after it. A second forced recovery lost the purchase, and the session
read the earlier value without `BADTOKEN`.

**Cause.** `BADTOKEN` invalidates every entry. A late reply raised such an entry without folding it, so calls and exported tokens omitted it.

**Fix.** A reply that leaves its entry invalid folds it exactly. The next read is fresh as before, and its shard can refuse the sequence.

**Cost.** If that late reply shows a write that the first recovery has lost, the session gets a second `BADTOKEN`.

**Test.** A scenario in `clients/testdata/call-scenarios.txt`, which failed in each library. `SessionEntriesTest` and `SessionSplitTest` had each expected the missing entry once, and now expect the folded one.
