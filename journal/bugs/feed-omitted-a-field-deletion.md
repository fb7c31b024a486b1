# The feed omitted a deletion from a hash of release 0.1.0

**Found by** an independent model tester of the backup.

**Symptom.** During the conversion from 0.1.0, an `HDEL` of a large hash had empty `fields`, so a consumer kept the item.

**Cause.** The write deletes only the field's row of format 1, and `ChangeDecoder` read only heads and pages.

**Fix.** The decoder gives such a deletion to the next head in the entry, unless the entry also discards the row's range: a later step has then replaced the key, and that head is not logged.
Logging a deletion in the page instead would not have repaired existing archives.

**Cost.** None.

**Test.** `Format1ChangeTest`.
