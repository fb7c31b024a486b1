# Repeated keys and fields count in a command's size

**Found by** an independent tester of the data path. 16 connections that sent `MGET` with one key of 1 MB 60 times ended two members with `OutOfMemoryError`.

**Cause.** The size class counted the first load of each row. A row that was loaded already, in the tail, or written by the same transaction counted
nothing, so eight threads built replies of 60 MB at once. A repeated field of `HMGET` did so on the event loop.

**Fix.** `CommandBudget` reports the reply, the changes and every processed byte to the reader, which moves the command to a worker or to the next class.
A large stored row, such as a stored reply, is counted before it is allocated. The absent rows that a command retains are bounded too.

**Cost.** Such commands run one at a time.

**Tests.** `CommandWorkTest.reportsTheUsageOfRepeatedNamesAndOfPatterns` and `CommandLimitsTest`.
