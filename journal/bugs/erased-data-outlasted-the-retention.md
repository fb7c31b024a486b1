# An erased player's data stayed in the archive beyond the retention

**Found by** an independent model tester of the backup.

**Cause.** An erasure made no checkpoint due, so the points of up to a further day needed the one with the player's rows. After a split, the sibling's checkpoint had them too.

**Fix.** An uploader reports the last write that requests a purge of the store, or trims a sibling's rows. A checkpoint from before it is replaced. As for the purges of a store, those uploads take at most
a tenth of the time. Without that limit, a large shard with frequent erasures would be uploaded without a pause. Expiring the points early was rejected, because it would shorten the retention.

**Cost.** The data stays for up to 11 times the shard's upload time beyond the retention. A shard with frequent erasures adds up to a tenth of `--checkpoint-rate` to the archive. The uploader decodes each write.

**Test.** `ArchiveAgeTest.erasedValueLeavesTheArchiveWithTheRetention`.
