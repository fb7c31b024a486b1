# A cancellation on a deposed primary moved a session back in time

**Found by** two independent model testers, of trades and of recorded histories.

**Symptom.** After `CANCELREQUEST` through a router that was cut off with a former primary, a session read the state before its own trade.

**Cause.** A cancellation that finds a record commits nothing, so its reply does not prove the node's term. The router still let it create or unfold an entry.

**Fix.** The router treats every reply of `CANCELREQUEST` as a duplicate, which needs no change on nodes. "Never unfold below the folded value" was rejected: it does not help a new session.

**Cost.** A session without an unfolded entry makes one more fresh read.

**Test.** `CallScenariosTest`, with `clients/testdata/call-scenarios.txt`.
