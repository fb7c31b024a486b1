# Expired keys were not deleted during a move, or in a full group

**Found by** an independent model tester of expiry. A model's design review added the failed deletion.

**Symptom.** For a whole move, `DBSIZE` counted expired keys, and a follower with a slow clock returned them. On full volumes, a read that met an expired key got `NOSPACE`.

**Cause.** The deletion of expired keys had the conditions of optional maintenance, although reads depend on it. A read also took an error reply to its deletion for a success, and repeated itself forever.

**Fix.** The sweep and the expiry of request records run on a move's source until it appends the handoff. Trims and conversions still wait for the end of the move.
A full group deletes expired keys within a sixteenth of its limit of available space, of which the sweep may use half. Without that bound, a million expired keys would use the space that resolutions of transactions need.
After an error, a read deletes half as many keys, and gets the error of a single one.

**Remaining.** Beyond that allowance, such a read still gets `NOSPACE`. So does the tester's case, in which another program keeps filling the volumes. Which condition refuses it there is unknown. A shard with one intact copy deletes nothing, because that would outdate the copy of an absent member.

**Test.** `ExpiryTest.sweepContinuesDuringAMove` and `fullGroupDeletesExpiredKeysWithinAPartOfItsReserve`. The error reply has none.
