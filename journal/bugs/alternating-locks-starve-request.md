# A request for two keys starved while trades locked each in turn

**Found by** an independent model tester of trades.

**Symptom.** Beside four clients that traded a guild's gold and four that traded its items, a command on both keys got no reply in 15 s.

**Cause.** It waited for one lock at a time, and the next prepare command locked the other key again meanwhile.

**Fix.** Such a waiter reserves its slot against prepare commands that arrive later. Making those wait for the *waiter* would add a kind of wait that the deadlock rule does not see. They join the queue of the *lock* that blocks
the waiter instead, so every wait still is for a lock, and a younger transaction with other locks yields as before. Only earlier arrivals count, so continuing reservations starve no prepare command.
A lock whose intent is overdue has no reservations; otherwise a down home would block the slot's unlocked keys.

A read of several keys reserves too. Only a primary can do that, so a follower refuses it at its second wait.

The first version let a read reserve only once a later lock had blocked it, and ended a reservation when the node refused its waiter after 300 ms. Beside the trades of a router at 100 ms, real processes then answered 4 reads in 15 s.
A reservation now begins with the first wait, and lasts as long as its lock. That case then had 37 reads, in one run on a busy machine.

**Cost.** While such a request waits, trades on other keys of its slot wait too, for one resolution or until the intent is overdue. Reserving only its keys would need a set of them for each waiter, and special cases for `ERASETAG` and `SCAN`.

A router then still sent a refused read to the followers first, where it reserves nothing, so locks of over 300 ms overtook it. A read that has waited that long on the primary now returns there at once,
which puts such reads on the primary while a home is down.

Beside locks of 400 ms, a write still took up to 2.7 s in 25 seeds, so the test's bound of 1.9 s held only for some. A trace showed four ways to lose the reservation:

| Cause | Change |
|---|---|
| The resend of a refused write waited for a backoff | It returns at once, like a read |
| The resend counted as a new arrival at its next lock | It inherits the time of the reservation |
| A lock whose intent was not applied yet counted as overdue after 300 ms, and that guess was cached | Only a timeout that was read is cached |
| A plain write that has waited half a second returns to its router, which checks for a closed client, up to three times | None. Its reservation would have to outlast the lock. |

In 30 seeds each, a write with a request ID then took at most 0.9 s, and a plain one 1.7 s. The test now counts the trades that overtake the write.

**Test.** `TradeStarvationTest`, `ReadBesideTradeLocksTest`.
