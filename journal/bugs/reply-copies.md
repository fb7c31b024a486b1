# Copies of a reply ended a router

Found by an independent model tester of the router. Three concurrent `MGET`s of 200 values of 300 KB exhausted the default heap.

**Cause.** The budget counts a reply once. Splitting it into elements, joining them in a growing buffer and converting it to RESP2 held up to five copies.
`COMMAND INFO` built a reply of any size without a reservation.

**Fix.** Each operation of `RespValues` works on offsets and allocates only its result, for `MGET`, `EXEC` and the cursors of a `CALL`. `COMMAND INFO`
reserves its size first, and a closed connection keeps no reply.

Reserving each copy was rejected, because the smallest heap could then never return 64 MiB. A load with the smallest heap showed a similar case: a request
with a million arguments and its own reply exceeded the limit of reads, and always got `TRYAGAIN`. A read now has the limit of writes while the other
connections hold little.

**Cost.** The conversion to RESP2 reads a reply with nulls twice.

**Tests.** `ReplyCopyTest` measures the allocated bytes. `ServerMemoryTest.answersALoneReadWhoseRequestAndReplyExceedTheLimitOfReads`.
