# Old metadata removed a member's current disk from the list

**Found by** a random simulator run.

**Symptom.** After a disk loss and two rollbacks of the coordinators' metadata, the rebuilt member was refused as a replaced disk. The other two kept serving.

**Cause.** The first rollback had made the coordinator issue a list version again. The second restored the other list of that version, which won the merge.

**Fix.** A disk whose own list has the same version for its position, and whose log ends in the serving term, joins as a blank one and is verified again.
Preferring a member's list in the merge failed: members can have stored either list.

Restored metadata with a higher version wins the merge too, because it looks like a change that the members have yet to receive. But a primary lists a process before it verifies
its disk. If the serving primary still had the refused disk's own entry, no other disk has replaced it, and it joins as a blank one too.

**Second fix.** Only the coordinator that had received that list knew this, so a further election brought the refusal back. Safety never needed the
refusal, because an unlisted disk is blank. Both cases are therefore replaced by one: any unlisted disk joins as a blank one beside two intact members.
Joining unconditionally would overwrite a disk that holds the only correct store of a disputed shard, so the disk must also be one that `status` would advise emptying.

**Cost.** None.

**Test.** `LostDiskTest.diskThatOldMetadataHasUnlistedJoinsAgain`, and the two tests after it.
