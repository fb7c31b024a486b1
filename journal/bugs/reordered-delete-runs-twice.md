# A repeated `DEL` with reordered keys ran again

**Found by** an independent model tester of the libraries.

**Symptom.** `DEL a b` and later `DEL b a`, with one request ID and two hash tags of one slot, both ran, and the second deleted a newer value.

**Cause.** The digest ignores the order of the keys, but an ID belongs to the hash tag of the first one.

**Fix.** A command that begins with such a `DEL` also looks its ID up under the other tags, and takes a record with its own digest. Choosing one canonical tag would miss the records of earlier releases, and break `GETREPLY`.

**Cost.** One lookup for each further hash tag of a `DEL`.

**Test.** `RequestDigestsTest.retryWithAnotherFieldOrderGetsTheStoredReply`.
