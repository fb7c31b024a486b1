# One host's crash during a rebuild stopped a group's writes

**Found by** an independent model tester of the fix for [a deposed primary's new disk](deposed-primary-gains-a-new-disk.md).

**Symptom.** A member was being rebuilt, and the host of the other follower and of the elected coordinator crashed. The rebuild ended, but writes waited
for that follower or `group recover`. Commit 48bf49c7 resumed.

**Cause.** A new coordinator lists a disk only after two listed disks have reported, because its metadata may be old. Only the primary's remained.

**Failed attempt.** Commit edcdc399 stored the confirmation, and [lost a write](superseded-spare-revives-a-primary.md). The primary with the blank process, and the
follower with the former disk, are disjoint pairs. Old metadata cannot show that the second pair has resumed, so at most one of them may resume by itself.

**Fix.** The first pair does, because one failure leads there.

- A coordinator that has confirmed the term stores the blank process as its *witness*.
- While a witness is stored, an appointment needs the fence reply of that term's primary.
- The witness is removed when it reports a later term, restarts, has its disk listed, or is missing from the primary's own list. One that has lost its position is fenced
  for that purpose, so the former member still returns if only the primary is lost.
- A new coordinator counts the listed witness as a second disk, if it and the primary are still in that term. It first gives the routers 5.5 s to report a later one.

Every later term that follows this record has thus reached one of the two processes. A draft counted a witness that the primary's list had just superseded,
and a scripted test then showed two primaries of one term. Seed 91100315 stopped a group whose primary died before it had reported such a list; the
verification of the witness's successor now proves that list too.

**Rejected.** Trusting the metadata if a coordinator has run since the confirmation: it can be cut off together with the primary while the other two return to old disks.

**Limits.** If every router has restarted too, old metadata can still hide a later term that the rule did not govern: a forced recovery, a term confirmed by a
clone of the primary, or one appointed under still older metadata or by the previous release. A primary and an ordinary follower have the same limit.
The protocol models have no coordinator with old member lists, so none checks this rule.

**Cost.** If the primary and the blank process are both unreachable, the former member's return no longer resumes the group. It waits for either, or for
`group recover`. Writes resume 5.5 s after the election at the earliest. `GroupRecord` has a new, skippable field.

**Test.** `LostDiskTest.rebuildEndsAfterTheOtherFollowerFailsTogetherWithTheElectedCoordinator`, `ReplacementFaultMatrixTest`, `ReplacementOnOldMetadataTest`,
and the mutants in `witness.toml`.
