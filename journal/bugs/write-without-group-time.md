# A write took an expired key for a live one

**Found by** an independent model tester of expiry. A model's design review added the paused primary.

**Symptom.** After both followers had been silent for 3 s, an acknowledged `HSET` went into an expired hash and vanished with it. `PERSIST` revived an expired lock.

**Cause.** With one clock the group time is unknown, which was represented as 0, and a write ran with that time. A paused primary had the same effect: it dated
the readings that had waited in its connections by their arrival, so its group time was behind by the pause.

**Fix.** From the format level of expiry on, the primary refuses every write except a resolution while it has no group time, and the router sends it again. Holding it on the node was tried first, but
that ended with an error that blamed an overload.

`FollowerClock` ignores a reading that is behind the last accepted one, until the readings of half a second of running time confirm it. It then takes the least delayed of them.
A round trip was considered instead. Its answer can wait in a second pause, and a limit on its duration would stop the writes of a group with slow links.

**Cost.** Such a write could not commit anyway; it now gets `TRYAGAIN` or `CLUSTERDOWN` instead of `TIMEOUT`. The group time follows a follower's step back up to a second later.
The first reading of a term has nothing to be compared with.

**Test.** `ExpiryTest.writeThatArrivesWhileBothFollowersAreSilentDoesNotSeeAnExpiredKey` and `ClockTest.readingsThatWaitedDuringPausesDoNotSetTheGroupTimeBack`.
