# The write limit of an unconverted hash

**Found by** an independent tester of the operator's tools. An `HSET` that overwrote 120,000 fields got `TOOLARGE` until its hash was converted from format 1.

**Cause.** Each field was charged twice: for its new value, and for the deletion of its former row.

**Fix.** That deletion is not charged. One by `HDEL` still is, because it is the field's only change.

**Cost.** Such an entry holds each field's name twice.

**Test.** `Format1CostTest.writeToAnUnconvertedHashHasTheUsualLimit`.
