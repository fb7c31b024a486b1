# Session tokens that stay comparable when a shard changes owner

## Problem

A token must let any replica decide, by itself, whether its data is recent enough for a session (P2). The usual token is a
position in a replication log. Here a shard moves between groups with unrelated logs, so position 900 on the source says
nothing on the target. With 2 million sessions, servers cannot keep state for each, and the token must fit in 512 bytes.

## Options

These were compared on paper. The descriptions of other systems come from the project's prior-art survey, and were not
checked again.

| Option | Used by | Across a move | Why not |
|---|---|---|---|
| The group's log position | ProxySQL, MaxScale, GitLab | Not comparable | Needs a table that translates positions for every past move, kept as long as any token lives. Any write to the group raises the position. |
| `(generation, position)` | Similar to Cosmos DB's range tokens | A newer generation satisfies all older ones | Correct, but key versions need a counter that survives moves anyway, and each entry is longer. |
| One hybrid logical time | MongoDB | Comparable | The smallest token, but a write to one shard makes reads of all others wait for that time. Idle shards need no-op writes, and a forged time must not advance the servers' clocks. |
| `(key, version)` pairs | FlightTracker | Comparable | The most precise, but unbounded. Folding old pairs into a timestamp needs a bound on lag, and no promise may depend on a clock. |
| **`(shard, sequence)`, where the sequence belongs to the shard** | | Comparable | Chosen |

## Choice

Each logged write takes the shard's next sequence. The checkpoint and the change log carry the sequences to the target,
and the handoff entry names the last one, so the new owner continues from it. A failover keeps them too: only committed
sequences are ever shown, so a sequence that a truncated entry had was never in a token. A token therefore names no node,
group, term or generation, and the check is one comparison on the storage node.

A follower of the former owner that has not yet seen the handoff may still answer a token read. That is correct: if it has
reached the entry, its data is at least as new as the token. A token from the new owner's writes is above every sequence
that it has, so it must consult its primary, and then refuses with the new route.

**A missing entry is the strongest entry**, since it forces a fresh read. Three rules follow. A full token can drop entries.
A merge keeps the intersection of the shards, not the union: the token that lacks a shard may have dropped a higher
sequence. A stored reply for a client's request ID leaves a missing entry missing, because its sequence is from the
original attempt, and writes may have been acknowledged since (P5).

The router applies that last rule even when the duplicate answers its own retry. It cannot tell its first send from an
earlier attempt of the client through another router. The cost is one fresh read.

The format is a version byte, the cluster ID, varint pairs and a CRC32C, in base64url. That leaves 371 bytes for entries:
74 with two-byte shard IDs and sequences below 2 million, 61 with sequences below 268 million. The token stays in binary
form, so raising an entry is one array copy and one checksum. A read that raises nothing still moves its entry to the end
once it is in the older half, or a player who reads 74 other shards would lose the entry for their own.

Tokens are not signed. A forged low sequence weakens only the forger's reads, and a forged high one gets `BADTOKEN` after one
confirmation; no server state follows a token.

## Holes found while building it

- **A pipelined read carries a token older than the write ahead of it.** Starting the read after the write has completed
  is not enough, because a lagging follower satisfies the old token without the write. Passing the sequence along the
  chain of waiting commands fails too, when the read is parsed after the write's reply has left. So each connection keeps
  the highest sequence that it was shown in each of about 512 slot ranges (4 KiB), and raises token reads to it. The
  cost: sessions that share a connection raise each other's reads, which moves some from a lagging asynchronous follower
  to the semi-synchronous one. One floor per shard would do so more often in a small cluster. Multiplexed calls promise no
  order and skip this.
- **A write that ends in `TIMEOUT` can be overtaken by the next pipelined write to its key.** The commands queued behind it
  now get `TRYAGAIN`. Resending the write until its outcome is known would also order later commands, but could apply it
  long after the client gave up, so that remains a documented limit.
- **`REQIDEXPIRED` for an ID that the router made** would tell the client "not executed" after a send that may have been.
  The router reports `TIMEOUT` instead.
- **`TRYAGAIN` assumes that a send arrives at most once**, as on a TCP connection. If a network delivered two copies, and
  the first was refused, no router could know about the second.

## Tokens after a forced recovery

The independent check added `group recover` to its faults, and found two ways in which a lost token was accepted. A third fault
was found by reading.

| Fault | Fix | Rejected |
|---|---|---|
| The connection's floor replaced the token's sequence. A new floor hid a lost token (1,303 reads), and a lost floor spoiled a valid one (163) | The request carries both, and only the token is refused | A fresh read whenever the floor is higher: on a pooled connection that is nearly always |
| The survivor had missed a term, and its uncommitted writes had the sequences of other, acknowledged ones (9 reads) | Tokens are refused from its last known commit on, and the data is kept | Dropping those writes: after a restart the known commit is old, and most of them were acknowledged |
| The survivor lacked a `Handoff` that the coordinator had heard of, and the target had not. The source dropped the shard and aborted the import, so both deleted it | The source tells that target to activate after a lost range | Keeping the shard on the source: the target may have activated unheard |

The last two fixes left holes: kept tokens were refused, key versions were reused, and a target's members could end with different
rows. [A later design](forced-recovery.md) replaced both.
