# An import ignored what followed a gzip member

**Found by** an independent model tester of migrations.

**Symptom.** With appended lines, padding, or a damaged header of the second member, an import of 200 keys reported 100, and exited with 0.

**Cause.** `GZIPInputStream` takes any error in a later header for the end of its input.

**Fix.** `GzipMemberStream` decodes member by member, and ends only where an intact one ends with the input. Checking the input after `GZIPInputStream` would not work, because it has buffered the trailing bytes.

**Cost.** Zero padding after the last member is an error too, because it may be a lost member.

**Test.** `FileSourceTest.archiveMustEndWithAnIntactMember`.
