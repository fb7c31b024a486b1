# Key expiry

Leases, boosts and mail need keys that expire, and no session may see one return.

| Question | Options | Choice |
|---|---|---|
| Who hides an expired key | Any reader by its clock; nobody | Nobody: a lagging follower would return it again. A read that meets one makes the primary log `SHARDEXPIRE` through the ordinary write path, which already handles moves and locks |
| Which time | A logged, monotonic shard time; the group time at each use | The group time of at least two members. An earlier implementation, which is not in the history, lost keys to one clock that was far ahead |
| Start of a relative deadline | The group time; the later of two clocks; the router's, bounded by the members' | The last. The first shortens a lease if one of two clocks is behind, and the second extends it if one is ahead |
| Finding due keys | A scan each second; an in-memory lower bound on the index | The bound, so a shard without deadlines reads nothing |

## Sweep

A batch has up to 128 keys, and a pause of its own duration follows it. Method: one group with 8 shards, all processes and the client on four cores of a host at
load 100 to 140; a million keys of 50 bytes with deadlines within one second; an open loop of 1,000 skewed `HSET` and `HLEN` a second on other keys.

| Run | Sweep | p50, p99 before | p50, p99 during |
|---|---|---|---|
| 1 | 74.7 s | 2.8, 15.2 ms | 3.6, 24.7 ms |
| 2 | 89.3 s | 2.9, 16.0 ms | 4.2, 25.4 ms |

The script's timeout ended the third run. The p99 rose 1.6 times, which misses the target of 1.5. The earlier implementation needed 190 s. The sweep was not profiled, and no
other batch size was tried. Two candidates: each key also reads and writes its `D` row, and each batch walks the shard's whole tail.
