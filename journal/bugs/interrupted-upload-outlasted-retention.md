# An interrupted upload stayed in a directory archive

**Found by** an independent model tester of the operator's tools.

**Symptom.** After a kill of the uploader, a hidden file had an erased player's bytes after ten times the retention.

**Cause.** Listings omit temporary files, so nothing deleted them.

**Fix.** A temporary file's name contains its object's, and the deletion of a range of names includes such files. An age would be no evidence that an upload has ended. Files that 0.3.0 has left name no object, so the changelog has a step for them.

**Test.** `InterruptedUploadTest`.
