# The conversion of a hash tag with many permanent request IDs

**Found by** an independent tester of the operator's tools. With 40,000 keys and permanent IDs in one hash tag, the conversion from format 1 managed at most 512
keys in a minute, and other players' writes in the shard timed out.

**Cause.** Each key scanned all permanent records of its tag again, and finished records did not count toward the size of a step.

**Fix.** The cursor remembers the finished tags of the current slot, and every scanned record counts.

**Cost.** None. The cursor is not stored.

**Test.** `Format1CostTest.conversionScansThePermanentRecordsOfAHashTagOnce`.
