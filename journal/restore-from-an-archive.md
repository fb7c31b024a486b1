# Restore from an archive

## Problem

A running, empty cluster must take an archive's shards, under a new cluster ID, resumably, and without ever serving a part of them.

## Decision

| Option | Verdict |
|---|---|
| Send the rows through the group's log | Not built. It writes everything twice, needs a logged state that refuses clients, and cannot change the shard count, which is part of the cluster ID. |
| Replace the cluster, and let each member build its stores before the first term | Built. Without a term nothing serves, and a store that is lost later is repaired like any other. |

The empty cluster must acknowledge no write between its check and its replacement. The backup's hold does that without a new message, if it has no
timeout. After a coordinator's failure, the first write stalls, and the resulting failover ends the hold.

The first fault test lost one disk and restarted both of its peers within seconds, and 3 of 24 seeds stopped in the empty cluster, before the restore
had begun. Such a group needs an operator with or without a restore. The test now gives one group only one of the two faults.

## Measurement

One run, on 4 cores of a shared machine, beside a build on the same cores: an archive of two groups, with 300 KB players and moves, into one group.
The command took 19.7 s, of which the three members took 16 s to restart and build 320 MB of compressed stores each. That is 20 MB/s for a member
and 60 MB/s on the one disk, a quarter to a fifth of its 245 to 324 MB/s. The target of one half is missed. `verify` found every purchase.

The run was not profiled. Rows pass through memtables and rate-limited flushes, so writing table files directly is the next thing to try.
