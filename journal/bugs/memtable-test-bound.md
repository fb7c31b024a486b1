# The test of the memtables' limit depended on the speed of a flush

Found by CI: `LargeRequestRecordTest.keepsTheMemtablesOfAllStoresWithinTheirMemory` failed. With 6 JVMs on 2 cores, 3 of 12 runs measured 20.07 MB.

**Cause.** The test. A write waits while the memtables exceed RocksDB's memory, so they can exceed it by that write. The test allowed 2 MiB above 16 MiB, but
wrote batches of 4 MB. It passed only if a background flush ended before its single measurement.

**Fix.** The test keeps its limit and its total of 128 MB, in batches of 2 MB. It reads the sizes from RocksDB after every batch. The product is unchanged.
