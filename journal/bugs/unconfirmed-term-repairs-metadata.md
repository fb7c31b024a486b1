# One unrestored directory undid the writes of another group

An independent tester of the restore omitted both one member's directory and `cluster restore`. That member repeated an undone move,
and 20 acknowledged writes reverted.

## Cause

Terms were skipped only with the group's first new term. Before that, a listed disk repaired the metadata, and its log won.

## Fix

Two members store a term before it has entries. A starting member whose log is ahead of the metadata therefore waits until another member
reports that term or is blank, or until a forced recovery begins.

## Cost and remainder

- The group has no primary until the operator restores that directory or runs `group recover`. The same holds if outdated metadata, an old
  disk and a member that missed the term coincide, which looks the same. Emptying the coordinators then keeps the later log.
- Two unrestored directories of one group confirm each other. Without `cluster restore`, that equals outdated metadata with one old disk,
  where the later log must win.
- The same tester started a later group alone with emptied coordinators, after a declared restore. It served undone data until a restored
  group ran. No fix is possible: those servers have exactly the files that they would have without any restore.

`AbandonedHistoryTest` shows the fix, and the last two as expected failures.
