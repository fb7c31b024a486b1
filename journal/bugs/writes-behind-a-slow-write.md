# Writes that waited for a slow write made other players' writes fail

**Found by** an independent model tester of the command limits. While 3,000 writes of 15 KB waited for a transaction of 5 s on their hash tag, up to
a quarter of the other players' writes got `TRYAGAIN`.

**Cause.** A lock kept its waiters until its release, even after their timeouts. They filled the node's memory for requests, and then the router's limit on
unanswered writes.

**Fix.** After 300 ms a lock keeps 32 waiters, and none that has expired. The others get `TRYAGAIN`, or wait in their router if they are pipelined.

**Cost.** A hash tag with more than 32 concurrent writes gets those errors earlier.

**Test.** `LongCommandTest.writesThatWaitForALongWriteDisplaceNoOtherPlayer`.
