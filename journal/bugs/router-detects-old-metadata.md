# Old metadata and one old disk got a stale member appointed

A model's review of the appointment rules found it. A follower that had been cut off missed a term. The coordinators and the second follower then
returned to disks from before that term, while the primary was down. The stale follower was appointed, and an acknowledged write was lost.

**Cause.** The coordinator trusted its last stored appointment. The two members answer exactly as after an ordinary restart of an excluded follower.

**Fix.** The earlier argument that nothing can tell the two apart overlooked the routers. A router whose route the map takes back to a lower term now
reports the later one. If a member is still verified, this is no restore, so the coordinator adopts the term and forgets its last appointment. The
group then waits for its third member. A new coordinator gives the routers 5.5 s before it appoints one verified member beside a restarted one.

**Cost.** That failover takes up to 5.5 s longer if the coordinator has just failed too. `MapSubscribe` has a new, skippable field.

**Not fixable.** If no router that knew the term reaches the coordinator, or both members have restarted, the replies equal those after a power loss or
restore beside a dead member. Waiting there would need an operator after every such start. A new primary [skips sequences](undeclared-restore.md),
so the lost writes' tokens get `BADTOKEN` and their versions never match.

The test's last state is also reached without any old disk: a follower is excluded, the primary and the coordinators fail, and that follower returns. Refusing the excluded
member's reply would stop that group, and leave the same loss with the primary on the old disk, which looks like its ordinary restart.

**Test.** `OldMetadataWitnessTest`.

An independent review by a model refuted that the case without a router and without a continuity record is undetectable. Coordinators with their own records see that their metadata was rolled back, but only start a new epoch, and
still trust the stored appointed term. [Group confirmation](../group-confirmation.md) fixes that case.
