# The first start after an upgrade failed on a full volume

**Found by** an independent model tester of the retention of stores.

**Symptom.** With `java.io.tmpdir` on the data volume, the node exited with `Cannot unpack libzstd-jni`.

**Cause.** The data directory had no copy of the native libraries yet, and their extraction did not use the reserve.

**Fix.** The extraction releases the size of each library from the reserve, up to 18 MB in all. If the reserve is too small for a library, it keeps that space, and the node
loads both from files of `memfd_create`. RocksDB loads only a fixed file name, which a temporary symbolic link in `/dev/shm` provides, so that directory must be writable.
A first version extracted the libraries to `/dev/shm`, which failed if it was mounted with `noexec`.

**Cost.** Such a process holds 18 MB of its own until it exits.

**Test.** `SmallVolumeTest.membersStartOnFullVolumesWithoutTheirLibraries`.
