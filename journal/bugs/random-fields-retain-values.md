# One `HRANDFIELD` ended all members of a group

**Found by** an independent model tester of commands.

**Symptom.** `HRANDFIELD key 5000` on a hash of 640 MB ended each member in turn with an `OutOfMemoryError`.

**Cause.** From a sixteenth of the fields on, the command retained every field with its value before it chose any, and no budget counted that.

**Fix.** It decides for each field in one pass, retains only what the reply has, and counts that toward the reply's limit. A negative count draws its indexes first.

**Test.** `RandomFieldsTest`.
