# The fragments of a row that is not cached

**Found by** an independent tester of the data path. After 11,500 overwrites of one field of 8,000 bytes and `kill -9`, reading it ended each member at every start.

**Cause.** Only the record cache folded rows. A replay has an empty cache, so it stored one row of 92 MB, which eight threads each allocated three times.
Any other uncached row could grow in the same way.

**Fix.**

- `StoreWriter` folds a row with a probability proportional to the appended bytes. A threshold for each batch would miss a row that grows slowly, and
  a counter for each row would need memory and be lost at a restart.
- `RowLoader` learns a row's size before it allocates it. One thread at a time folds an oversized row from native memory, and the next batch replaces it.
  Stores that already have such a row therefore open.
- A scan folds a row's changes in the tail, instead of copying the row for each of them.
- A page that one write enlarges more than fourfold is always split, and new fields are folded in with one copy. One page of 170,000 fields had made each `HGET` take a second.

**Cost.** One read and one rewritten row for about 64 KiB of appends, and a buffer of 256 KiB for each reading thread. The format is unchanged.

**Tests.** `AppendedRowTest`, and `CommandWorkTest.splitsAPageThatGrowsSeveralfoldAfterOtherSplitsHaveFilledTheEntry`.
