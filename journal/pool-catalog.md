# Adding a pool without hiding a key

## Problem

Keys hash evenly: with `{eu:...}` and `{us:...}` tags, each of 512 shards had the same 30% of European players, so no move could follow
a region. Pools fix that. The hard part is adding one later, when routers and clients may be stale and the coordinators may lose or
roll back their metadata.

## A hole in the first design

The first design had one step: the coordinator stores the pool, and routers refresh their table before they refuse a name. But `SCAN`
names no pool. A stale router would return cursor 0 after its last known pool, and an export would silently lack acknowledged keys.
`EndScanWithoutRefresh` is that design. So the end of a scan needs a refresh too, which made the source of the refresh matter.

| Source of a refresh | Verdict |
|---|---|
| The coordinator, behind a metadata write | Not built. Each scan would cost a ZooKeeper write, and could not end during a coordinator outage or on the minority side of a partition. Rebuilt metadata could also confirm too short a list. |
| A pool count in the hints of every reply | Not built. It adds a field to every request of every cluster. |
| A fresh read of any one group | Chosen. It reuses the router's retries, failover and deadlines, and costs a storage node one comparison of the argument count for each read. |

One group suffices only if every group knows a pool before it has keys. Hence the two steps: a proposal at all groups, and then the pool.
That is a write quorum of all and a read quorum of one. It also lets empty coordinators finish an addition from any group's
heartbeat. Its cost is that `pool add` needs every group, and that scans cannot end while a proposal is open (the router polls for up to its
request timeout). Adding 15 shards to six groups in two regions took 2.5 s under load, including the start of the command.

## Creating each shard once

An entry that says "create these shards" is unsafe after a forced recovery, or in a new group with a reused number: it would create an
empty generation 1 of a shard that lives elsewhere. So creation is a side effect of the group's own change from proposal to pool. One
case remained, a recovered log that ends at the proposal. The recovery therefore records the shards that have left the group
(`CreateMovedShardAgain`).

Commits wait while an entry creates stores, which would stall all of the group's shards. Members therefore create the stores in the
background during the proposal, and the coordinator waits for them.

## Smaller decisions

- Storage nodes do not know which pool a key is in. Routers order and batch a pipeline by pool and slot; by slot alone, two pools' writes
  went to one shard in one batch (`ShareSlotsBetweenPools`).
- The Java client has no refresh of its own. It sends a call for an unknown pool without a token entry, which is always safe, and the
  router pushes the list before the reply.
- The flag for pools is an offset of the shard count in the cluster ID, and not its sign bit, so IDs stay positive.
- Groups store the bindings too. Otherwise rebuilt coordinators would let a drain leave the region.

## What failed

The placement of the default pool was first applied to all shard IDs, so an added pool's shards had two different first owners. Every
test of a cluster without pools passed; 15 of the first 62 tests with pools failed.

## Limits

Two proposals for one index can exist only after lost metadata; the later one wins. A wrong winner needs a delayed message of the lost
coordinators, a clock that went back, a second loss of the metadata and a stopped group that holds only the new pool. That group's members are
then refused, with their data intact. [delayed-pool-proposal.md](bugs/delayed-pool-proposal.md) closes that. After a restore from a backup that lacks a pool, routers and clients must restart.

## Speed without pools

`bench game --concurrency 512` on one group and one 8-core machine, alternating, in operations per core-second: 46,823, 50,184 and 50,643
before commit 4b3ea4fd, and 57,346, 51,876 and 46,793 with it. The difference is within the noise.
