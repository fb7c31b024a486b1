# After a syntax error, a library of 0.3.0 erased a folded entry

**Found by** an independent model tester, from reading.

**Cause.** Those libraries discard their entry after a command's error without a sequence. The router cannot push the shard of a command that it cannot parse, and returned only unfolded entries. A later
forced recovery then went unnoticed.

**Fix.** Without `ENTRIES`, the router returns a folded entry too.

**Cost.** Such a library keeps the higher value, so that session's reads of the shard stay fresh.

**Test.** `TokenEntriesTest.syntaxErrorReturnsAFoldedEntryOnlyToAClientThatWouldDiscardIt`.
