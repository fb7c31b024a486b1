# A follower returned an expired key, because it lacked the release of its lock

**Found by** an independent model's history check.

**Symptom.** A trade had a lease in a guard, and ended before the lease's deadline. With one lagging follower, token reads returned the lease until 3.5 s after that deadline.

**Cause.** A locked key does not expire, so a read omitted it from its deadline check. A member that has a prepare command but not its resolution took the key for locked, however long
ago the trade had ended. A deposed primary could do the same for 3 s.

**Fix.** A read returns a locked key after its deadline only with a read index. Without one, a follower refuses it, and a primary confirms its term. Waiting for the lock was tried first,
and would have restored [an earlier bug](read-waits-for-expired-locked-key.md).

**Tests.** `ReadBesideTradeLocksTest`.

An earlier check once saw a read return a key with a lifetime of 5 ms after a pause of the storage nodes for 21 s. If no trade had locked that key, the likely cause is a follower's clock reading that had
waited in a socket, which `FollowerClock` has since ignored. `ExpiryTest.readThatWaitsThroughAPauseOfTheGroupReturnsNoExpiredKey` tries five orders of resumption, and none shows it.
