# Expired keys were not deleted during a move, or in a full group

**Found by** an independent model tester of expiry. A model's design review added the failed deletion.

**Symptom.** For a whole move, `DBSIZE` counted expired keys, and a follower with a slow clock returned them. On full volumes, a read that met an expired key got `NOSPACE`.

**Cause.** The deletion of expired keys had the conditions of optional maintenance, although reads depend on it. A read also took an error reply to its deletion for a success, and repeated itself forever.

**Fix.** The sweep and the expiry of request records run on a move's source until it appends the handoff. Trims and conversions still wait for the end of the move.
A full group deletes expired keys within a sixteenth of its limit of available space, of which the sweep may use half. Without that bound, a million expired keys would use the space that resolutions of transactions need.
After an error, a read deletes half as many keys, and gets the error of a single one.

**A second fix.** That allowance was never renewed, although a deletion returns its space once the log and the store are compacted. It now is, when the primary and a follower that has committed the whole log
each have about as much space as when the group became full. The primary's own space would not do, because a follower's volume may be the one that another program fills. The cost is one skippable field in `StoreReport`.

**A third fix.** The test of that renewal failed in 3 of 16 seeds. A primary that became full after its followers compared its space with what it had before, and never regained that. The comparison now starts when both the member
and its group are full, and a member that is not full always counts. All of 40 seeds then passed.

**Remaining.** If that space does not return, a read still gets `NOSPACE` once the allowance is used. A shard with one intact copy deletes nothing, because that would outdate the copy of an absent member.

Hiding the key without an entry was rejected. Take two runs in which no member can write, and a read meets an expired key. In one, nothing else happens. In the other, all members then restart with clocks before the deadline.
Their disks equal those of a run without that read, so they return the key. The first read must therefore not report it as absent, and the primary cannot tell the two runs apart. Nobody else has checked this argument.

**Tests.** `ExpiryTest.sweepContinuesDuringAMove` and `fullGroupDeletesExpiredKeysWithinAPartOfItsReserve`, and `ExpiryInFullGroupTest`, which also has the expected failure. The error reply has none.

**Review.** An independent model agreed that hiding an expired key needs some durable write, but not that this makes the bug unfixable. The members can still append when only the allowance
is used up, and one record of constant size, that every deadline up to a time has passed, would hide any number of keys. That was not built.
