# Checking the promises from a client's history

## Problem

`verify` must check P1 to P5 on tens of millions of operations, from generators whose clocks disagree, with no false
alarm when a write's outcome is unknown. Under Zipf 0.99 one player takes about a tenth of all operations, so a
history has keys with thousands of concurrent operations.

## Options

None of the rejected options was built; they were rejected on the reasoning below.

| Option | Result |
|---|---|
| Search for a linearization of each key | Exponential in the number of concurrent and unknown operations, and session reads are not linearizable anyway. |
| Append each purchase's ID to a list, and read the list | Identifies everything, but the busiest player's reply grows without bound, so it measures another workload. |
| A purchase counter alone | Gives the order of writes for free. It misses a lost write whose count an unknown purchase reuses, and cannot tell a duplicate from an unknown purchase. |
| Counter and checksum field | Closes both gaps, but adds a fourth write to every measured purchase. |
| **Counter, with the gold as the checksum** | Chosen. Prices are random below 2^28, so `(purchases, gold)` identifies a prefix of the purchases at no extra cost. |

A purchase that returns `(n, g)` states two facts: count `n` has gold `g`, and count `n - 1` has `g + price`. A read
states one. All facts of a player must agree, and each step of the count that no acknowledged purchase returned must
match the price of an unknown one. None of that uses time. The inventory's sum must equal the count, which catches half
a purchase across two keys.

For a run of several unexplained steps, matching prices is the subset-sum problem, so only the number of steps is
checked. To make that case rare, the generator resends each unknown purchase with its request ID before the final
reads, which also tests P4 on exactly the writes that a fault hit.

## Time

Real-time order is used within one generator only. A start time is taken before the token is read and an end time after
it is updated, so an imprecise timestamp can only weaken a check.

- **The unit is the shard, not the player.** The first plan was to check each player alone, and to require a session's
  first read of a player to be fresh. That is a false alarm: P5 covers the session's first operation on the *shard*,
  and a later first read of another player there is a token read. Holding a whole shard also allows a stronger check of
  P2: after a session's purchase or fresh read, it must see every write on that shard acknowledged before that
  operation began, whoever wrote it.
- **A resend must not count as such a purchase.** Its reply carries the original's sequence, which is older than its
  own start. Repeated attempts are therefore recorded as resends, and a purchase is ordered by its first attempt.
- **Between generators**, a reply that shows another generator's purchase ended after that purchase began. That gives
  each generator a lower bound on the other's clock, and the same freshness checks then apply to the other's replies.
  The bound is derived within a shard and over one hop, so a staleness that only a chain of three generators or of two
  shards would prove is missed.

## A hole in the session rules

The design says that a duplicate write leaves a missing entry missing. With parallel calls in one session that is not
enough. A fresh read answers at sequence 5; a write commits at 6 and its reply is lost; the retry, sent without an entry,
is answered as a duplicate with no sequence. If the read's reply arrives before or after that, the entry is 5, and the
session can miss its own write. Text tokens are safe, because a merge keeps only the shards that both tokens have.

The first idea for the in-memory client was to delete the entry and ignore the replies of older calls. That is wrong
too: an ignored reply at 20 can be followed by a newer call's reply at 15, which creates the entry below what the
session has seen. The client instead marks the entry invalid, keeps raising it, and uses it again after the reply to a
call that began after the mark. `SessionEntriesTest` and `ShardgateClientTest` hold both cases.

## Evidence

- Written histories and an in-memory database with five selectable defects show each kind of violation, and no alarm
  for unknown, refused and late purchases.
- Two generators (one for each driver, 1,000 operations/s each) ran on 3 groups and 4 routers through 90 moves, a killed
  router and primary, and a paused router and primary. The merged 60,813 operations and 1,986 live reads gave no alarm.
- Histories of real runs took 18 to 22 bytes for each operation.

## The whole content of every player

`verify` printed OK after 1,404 of 2,000 players, every saved game and every profile attribute had been deleted. It read only the
players that an operation named, and of those only two counters and the sum of the inventory.

A creation is now an operation of the history, and the final read is one transaction over all three hashes. Attributes are constant,
so the driver compares them. Items and saved games depend on the purchases:

| Option | Result |
|---|---|
| Record each purchase's item, and replay the purchases | Rejected on paper. Purchases with an unknown outcome make it a subset-sum problem, and a partial history allows no check at all. |
| Derive the item from the price by `price % itemCount` | Rejected for the same reason: a sum of prices does not give the sum of their remainders. |
| Build the price as `k * 100,003 + itemIndex` | Chosen. Spent gold less the sum of the bought indexes is then constant modulo that prime, whichever purchases took effect. Moving a count to another item always changes it. Two opposite moves can cancel. |

The saved game is a function of the last price, which is the difference between two consecutive states. The history stores only the
residue and the saved game's checksum. `VerifierTest` damages one player in eight ways on a real cluster.
