# The advice for an RDB file failed for current Redis

**Found by** an independent model tester of other systems' bug reports.

**Symptom.** Valkey 9.1 refused a file of Redis 8.8 with `Can't handle RDB format version 14`.

**Cause.** The error and the manual advised Valkey for every file, but the formats differ since Redis 7.4.

**Fix.** Both advise the version that wrote the file.

**Cost.** None.

**Test.** `FileSourceTest.adviceForAnRdbFileNamesTheServerThatWroteIt`.
