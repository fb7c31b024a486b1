# A read showed a later write without the trade before it

**Found by** an independent model tester who checked recorded histories.

**Symptom.** Without a fault, a `TXN` of two keys of one player showed "paid" without the payment, a trade that had been acknowledged before "paid" was written.

**Cause.** A read ignores a lock that its token does not cover, and returns that key as it was. It returned the other keys at the newest sequence.

**Fix.** `IgnoredLocks`: after such a read, its keys are compared with the earliest ignored lock of their slot. If one has changed or may have been deleted since, the read waits for
that lock. The read's observed sequence would be too coarse, because an absent key raises it to the shard's: a `GET` of a key that a trade creates would wait through an outage of the home.

**Cost.** "A read does not wait for a later lock" conflicts with P7 here, since a store has no older versions. Such a read now waits for the resolution, and while the home is down, for its return.
A read of one key never does. A read that meets no lock does no further work.

**Test.** `ReadUnderLockTest`.
