# No command recovered the last of three hosts

An independent model tester of the operator's tools lost two hosts, each with a coordinator and a member of every group. With empty coordinators,
`group recover` said that the group does not exist, although each survivor had every write.

**Cause.** Empty coordinators adopt a cluster ID only from two members of one group, because one disk may be from another cluster.

**Fix.** `group recover`, or its preview, makes them adopt the ID of the named group's disk. It fails if such disks disagree. Adopting one disk's ID
automatically was rejected, because a leftover directory would then prevent `cluster init`.

**Cost.** None. **Test.** `RecoveryOnEmptyCoordinatorsTest.onlySurvivingDiskOfAClusterIsRecovered`.
