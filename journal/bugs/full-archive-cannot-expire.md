# A shorter retention could not free a full archive

Found by an independent model tester of the backup. `backup start --retention 2s` failed with `No space left on device`.

**Cause.** The command always rewrote the marker, and the retention wrote its record before it deleted anything.

**Fix.** An intact marker is not written again. If the record cannot be written, it follows the deletions.

**Cost.** In that case, `backup verify` reports the expired points as missing until the record exists.

**Test.** `ArchiveIntegrityTest.fullArchiveOpensAndExpires`.
