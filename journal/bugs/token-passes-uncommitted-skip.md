# An undone token passed an uncommitted restart skip

An independent model tester of the restart skips sent a write with an undone token just after another player's first write. It ran.

**Cause.** The skip had raised the appended sequence above the token, but its range counts only from its commit.

**Fix.** While a skip is due or uncommitted, a token above the committed sequence waits for a read index, and is then refused.

**Cost.** None. **Test.** `RestartSkipTest.writeWithALostTokenIsRefusedWhileTheSkipIsUncommitted`.
