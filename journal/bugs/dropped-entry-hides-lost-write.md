# A merge, a retry or an error hid a lost write from its session

**Found by** an independent model tester of recorded histories, and a design review whose lead another model tester repeated.

**Symptom.** After a forced recovery, a session read data older than its acknowledged write without `BADTOKEN`.

**Cause.** The code assumed that dropping an entry is always safe. `TOKENMERGE` kept only common shards, a duplicate recorded nothing, and the libraries erased an entry after a reply without a sequence.

**Fix.** An entry becomes folded, never missing.

- A merge folds an entry that one token lacks. It compares inherited sequences, since a child may be below its parent, and keeps the lower of two folded values.
- A duplicate adds a folded entry. Its value is the node's committed sequence, from the routing hints: with the original's, the retry of a write that a forced recovery
  has kept gave a token that was refused at once. Replacing the reply's sequence on the node broke the simulator's `AtMostOnceWrite`, and would not work with nodes of 0.3.0.
- In `CALL`, the router pushes the call's own shard as a participant, which restores the entry in the libraries of 0.3.0. A folded `new-sequence` would stay folded in them for good.
- A retried trade records its participants, after a fresh read of the home. Folding the home instead needs a reply without a sequence, and a sequential client would then keep an entry from before the trade.

An independent model tester of the libraries showed the same loss after an error of the router itself. The router now pushes the shard after those too, or returns the call's own entry if it
cannot parse the command. The libraries of 0.3.0 still erase a folded entry after such a syntax error, because the router does not know its shard.

**Cost.** Merged tokens are longer. More sessions get one `BADTOKEN` from a recovery that lost none of their writes. A duplicate without an entry folds the session's
other entries, and so does, in `CALL`, a duplicate or an error on a folded one. A retried trade takes one more round trip.

**Test.** `TradeRecoveryTest`, `SessionTokenTest`, `SplitTokenTest`, `clients/testdata/call-scenarios.txt`.

**The simulator's check.** Those tokens had been empty, and so were never checked. They are now folded, and a recovery refuses a folded entry even if it has kept the write, which is an open bug. `KeptTokenIsAccepted`
therefore exempts a token that was folded before a recovery. It first noted that at the loss of the disks, which failed the seeds 833, 853 and 1353: a group can serve its other shards until a late recovery. It now does so
after each command too. A model that had not written this change checked that unfolded tokens keep the strict rule.
An independent model tester then found the exemption too wide: it covered groups without a recovery and any error, and cleared earlier refusals. It now covers only `BADTOKEN` for a folded entry
whose shard has had a forced recovery since that sequence, according to the coordinator's appointments.
[Exact entries](kept-write-refused-after-fold.md) have since removed it.
