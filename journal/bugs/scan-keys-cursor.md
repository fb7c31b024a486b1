# `scanKeys` refused its own cursor

**Found by** an independent model tester of the Java client.

**Symptom.** Passing the first page's cursor to `Commands.scanKeys` threw `ERR invalid cursor`, so only 10 keys of a player could be listed.

**Cause.** A cursor in `CALL` has 64 bits. The router converts it to a 53-bit cursor before it parses the command, but the client parsed it unconverted.

**Fix.** The conversion is now `CallScanArguments` in the module `protocol`. The client validates a converted copy, and sends the original arguments.

**Test.** `ScanKeysTest`, for the command alone and as a transaction's step.
