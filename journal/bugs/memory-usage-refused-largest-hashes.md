# `MEMORY USAGE` and `large-keys` failed on the largest hashes

**Found by** an independent model tester of access control and monitoring.

**Symptom.** A hash of over 1,000,000 fields or 1 GiB got `TOOLARGE`, which ended `large-keys` without a table.

**Cause.** The command listed the fields as `HGETALL` does, under the limits of a reply.

**Fix.** It scans up to 1,000,000 fields or 256 MiB, and extrapolates to the stored field count. The size of a hash between 256 MiB and 1 GiB was exact, and is now an estimate.

**Test.** `LargeHashMemoryUsageTest`.
