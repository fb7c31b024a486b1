# Running only at format level 5 and above

## Problem

Release 0.4.0 ran at levels 3 to 5, beside processes and libraries of two earlier releases. That took about 40 level checks, a second proof of the metadata epoch,
and router code for each earlier library. Five of its 39 known issues existed only in those modes, and each new mechanism had to be tested in all of them.

## Decision

An election raises a lower stored level to 5, and the handshake refuses releases before 0.4.0. Conditions that chose what to write are deleted. Those that interpret
stored data stay, because logs and archives are never rewritten, and permanent request records never expire.

| Question | Options | Choice |
|---|---|---|
| How does a node learn the level of a 0.4.0 coordinator? | `GetStatus` needs the administrator's secret. `Appoint` has the level, but a node that waited only then would let an operator upgrade a whole group into an outage. | A member with older data sends heartbeats with `maxFormatLevel` 0. Every coordinator ignores them, and answers with its level (`FormatLevelGate`). `Appoint` covers blank nodes. |
| Does a router wait too? | 0.4.0 remembers the level of a subscription, so the same query would block the `cluster upgrade` for which the router waits. | No. A router stores nothing, and the nodes of 0.4.0 refuse what their level lacks. |
| The epoch without write witnesses | Keep the proofs by restart and by connection for one or two coordinators, or begin an epoch at each such election. | Begin an epoch, which is always safe, and costs a `group resume` if a primary is down too. The continuity record keeps two random IDs, which 0.4.0 requires after a rollback. |
| `CALL` without `SPLITS` | Delete the folding of a child's entry. | Kept. The documented client stores one entry for all children, and one child would refuse another's sequence as too high. |
| `CALL` without `ENTRIES` | Refuse every trade on a shard that was ever recovered, as 0.4.0 did. | Only the sent entry is checked, and the manual says so. |

## Tests

The simulator can no longer run below level 5. `OlderDataEditor` instead lowers the level in the files of a stopped cluster, or removes the receipts and votes of its trades.
The fixtures cover real files. No test has a forced recovery from a log below level 4, which `LogProjection` still distinguishes.
