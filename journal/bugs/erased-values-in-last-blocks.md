# An idle group kept erased values in `log/last-blocks`

**Found by** an independent model tester of the commands. It also made `ExpiryAndErasureTest.erasedValueLeavesAllFiles` fail now and then.

**Symptom.** After `ERASETAG` and the deletion of the segments, the value was still in that file on each member.

**Cause.** A short copy was padded with the former content of its buffer, and did not overwrite the second block of its slot.

**Fix.** A copy is padded with zeros, up to the length of the slot's previous copy. Writing the whole slot each time would double that write for every batch.

**Test.** `BlockBackupsTest.shortCopiesKeepNoBytesOfEarlierOnes`.
