# Writes to a hash of millions of fields

**Found by** an independent comparison with release 0.1.0. An `HSET` of 10,000 small fields timed out ten times in a row at 1.7 million fields.

**Cause.** From the code, without a profile: each field read every marker on its path through the trie, and its page twice. Folding a page moved its
directory once for each added field.

**Fix.** `HashPages` remembers the last path and the last row, so sorted fields read each row once. Added fields are folded in with one copy.
The same load then wrote all 2.5 million fields.

That claim was withdrawn once, since a command still reads up to one page for each field, and could exceed the request timeout of 1.5 s. An ordered command no longer has that timeout, and the retry of a `CALL` gets the result of
the first execution. On four cores of a busy host, the load then had no error in 250 commands. They took a median of 0.13 s at first, and 0.7 to 1.2 s from 1.6 million fields on.

**Cost.** None.

**Test.** `CommandWorkTest.hmgetReadsEachPageOnceAndRepliesInArgumentOrder` counts the lookups of this path, which reads and writes share. `SlowWriteTest.largeHsetThatExecutesForLongerThanTheRequestTimeoutGetsItsReply` covers the timeout.
