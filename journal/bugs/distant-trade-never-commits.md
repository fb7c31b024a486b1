# Through `CALL`, a trade with a near and a distant participant never committed

**Found by** an independent model tester of trades.

**Symptom.** With a round trip of 700 ms to one participant's group, each of 21 calls got `TRYAGAIN`.

**Cause.** The near intent was reported after 250 ms, which aborted the attempt. The timeout doubled, but the call ended before it was long enough, and each call began at 250 ms again.

**Fix.** An intent's timeout is at least twice the measured round trips of the slowest participant and the home. The samples are of resolutions, because a prepare command also waits for locks.
The age of the request ID was rejected: a permanent ID has none, and an old one would begin at 16 s.

**Cost.** Between groups whose round trips add up to over 125 ms, a lost router's locks last longer than 250 ms.

**Test.** `TradeFaultTest.callWithANearAndADistantParticipantCommits`.
