# An import of large values hung if a router paused

**Found by** an independent model tester of migrations.

**Symptom.** With values of 6 MB and `--timeout 10s`, the import neither ended nor used its second router within 60 s.

**Cause.** A socket's timeout limits only reads.

**Fix.** A timer closes the TCP socket if 256 KiB of a write take half of `--timeout`. The batch is then cancelled and repeated on the next router.

**Cost.** None.

**Test.** `RespSocketTest`.
