# Reads of `MULTIPLEX` without options

## Problem

An independent generator saw a gap of 870 ms between reads while a primary was paused, against 8 ms on 0.1.0. The Java client shows no gap.
`tools/measure.py paused-move` reproduces it with `--driver plain`: since 8ab9a196, every read of a connection without `TRANSACTIONS` and `ENTRIES` is
fresh, and so needs the primary. Release 0.1.0 had no trades between shards, and so no P7.

## Why one follower cannot answer

Such a client keeps one rising sequence for each shard, and a reply changes only the entry of its own shard. Take a session with the entry e for shard B, a router R and
a follower F of B that has reached e. No message reaches R or F for a while.

| Run | Meanwhile | The read of B with e must return |
|---|---|---|
| 1 | Nothing | The state at e |
| 2 | Through another router, the session commits a trade whose home is A. Its part on B commits on the primary and the other follower. | The state after the trade (P7) |

R and F have the same input in both runs. Whatever F knows about the trades of the shard or of the key is equally old, so "this key has had no trade" does not help: the trade of run 2 may be the first.
Either the read involves a process that the trade has involved, or the trade waits for F and R.

## Options

None was built, so none has numbers.

| Option | Why not |
|---|---|
| A trade, or the first one of a shard, waits for both followers | Trades would stop with one member down, and take 5 s with a lagging one. Waiting only for F's 10 s of silence makes P7 depend on clocks. |
| The connection remembers that it has shown a trade | A session may continue on any connection and router. |
| A reply that may show a trade is an error on such a connection | It breaks the programs that follow the documented protocol. |
| Ask both followers, and answer if they are in one term and neither has an uncommitted prepare or handoff | See below. |

The last option is the best, because a commit includes one of the two followers. It would end the gap a few milliseconds after the pause begins, at two reads for each during the pause. But a follower can be
replaced within a term. The primary and a successor of F1 then commit, while the former F1 and F2, cut off together, still agree on the term. A confirmation through the primary is safe because the primary stores
each member list. To close that, a successor at another address would have to count only after the other follower has stored the list. A member that returns at a new address while another is down could then not restore the group,
which costs more availability than the option gains.

## Decision

The reads stay fresh. A client gets follower reads by sending `TRANSACTIONS ENTRIES`, or by using `SESSION`; the three libraries do the first. For the others, the gap is the duration of a
failover, and shrinks with it. `PlainCallTest.entryFromAClientWithoutTransactionsCoversItsTradeInACall` is run 2.
