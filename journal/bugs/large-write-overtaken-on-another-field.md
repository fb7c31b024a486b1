# Writes of another field made a large write fail

**Found by** an independent model tester of the router. Six clients each wrote their own 6 MB field of a hash, and another set a small field every 20 ms.
Without any fault, 7 of 54 large writes got `TRYAGAIN`, and 27 of 37 in another run.

**Cause.** A primary returned a [slow plain write](slow-execution-of-a-closed-write.md) once any newer write of its key was logged. That also happened to the
second send, which is the last for a write above 256 KiB.

**Fix.** `WriteConflicts` compares the fields of `HSET`, `HMSET` and `HINCRBY`. With different fields, the older write replaces nothing that the newer one wrote.

Counting only the age of the second send was rejected: if the client closes during it and the router's report is late, it would replace a newer value.
Further sends would be overtaken like the first two.

**Still open.** A slow large plain write still gets `TRYAGAIN` if both sends are overtaken by a write of the same field, or by any other kind of write of its key.
That includes a transaction, a batch of pipelined writes, and a write of over 127 fields.

**Test.** `OvertakenWriteTest`, in which `runsASlowWriteWhileItsFieldKeepsChanging` is an expected failure.
