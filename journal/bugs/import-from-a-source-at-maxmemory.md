# An import failed on a Redis at `maxmemory`

**Found by** an independent model tester of the operator's tools. No release has it.

**Symptom.** `import` from a full Redis 6.2, 7.0 or 7.2 ended with `the source replied: OOM command not allowed`, although the server answered `GET`.

**Cause.** `ServerReader` had begun to read a value and its deadline in one `MULTI`, in which these versions refuse to queue even reads.

**Fix.** After `OOM`, it reads between a `WATCH` and an empty transaction, which a full server accepts. If `EXEC` shows that the key has changed, it repeats the read, first in a `MULTI` again.
Repeating plain reads until two agree was rejected: alternating writes can produce the same wrong pair twice.

**Cost.** On a full Redis, the source's user needs `WATCH`, and each key takes one more command. A key that changes during every attempt delays the import.

**Test.** `TransferFaultTest.sourceAtMaxmemoryIsImportedWithTheDeadlineOfEachValue`, in which a proxy gives the replies of Redis.
