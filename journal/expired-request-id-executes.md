# An expired request ID that executes

**Found by** an independent checker of histories. While one clock was 31 days behind, 233 unused IDs that were 11 hours old were each applied once.

**Cause.** A refusal needed every clock of the members and the router to agree, so one slow clock suspended the retention.

**Fix, in part.** A time that two confirmed members and the router have passed already frees request records. It now refuses IDs too, so one member's clock
no longer matters.

**What cannot be fixed.** Correct IDs must be accepted while any clocks are wrong for ten minutes, or the members' are ahead for longer. In two cases the
primary's inputs are the same as in such a fault, so refusing the old ID would refuse a correct one there:

| An expired, unused ID executes | The same inputs arise when |
|---|---|
| In the ten minutes after two or three members start, if the shard's last stored time is too old to refuse it | They and the router start with clocks that are ahead |
| Its router's clock is behind | The members' clocks are ahead |

A refusal is stored, and would fail a correct purchase for good. An accepted ID still executes at most once.

**Cost.** If two members have been ahead for over ten minutes, a router that is ahead too now refuses correct IDs at once, and not only once records are freed.

**Tests.** `WrongClockTest.oneMemberThatIsBehindLetsNoExpiredIdExecute`. `idThatExpiresWhileTheGroupIsDownIsRefused` is an expected failure.
