# The first start after an upgrade failed on a full volume

**Found by** an independent model tester of the retention of stores.

**Symptom.** With `java.io.tmpdir` on the data volume, the node exited with `Cannot unpack libzstd-jni`.

**Cause.** The data directory had no copy of the native libraries yet, and their extraction did not use the reserve.

**Fix.** The extraction releases the size of each library from the reserve, up to 18 MB in all.

**Test.** None in the project. An upgrade on a full 400 MiB volume was checked with real processes. A reserve below about 19 MB does not suffice.
