# The shards of a group that was lost with the coordinators stayed unavailable

An independent model tester of the operator's tools emptied one group and the coordinators. Half of the slots could never be served again,
and `problems` was empty.

## Cause

A forced recovery planned only the shards whose owner it knew, and the status listed only the problems of known groups.

## Fix

The status lists shards without a known owner. `--abandon-shard` may name them for any group, once every other known group has reported its
shards. The command maps them to that group at a generation from the clock, and the usual recovery follows. A lost group that returns has
a lower generation, and is refused. It costs nothing elsewhere.

`SurvivingCopyTest.shardOfAGroupThatWasLostWithTheCoordinatorsCanBeAbandoned` shows it.

The same command creates the shards of a cluster whose metadata was lost between `cluster init` and the first commit
(`LostInitializationTest`). A rebuild without one of a group's three processes still needs a forced recovery, because nothing proves that
the lost coordinators had not given that position to another process.
