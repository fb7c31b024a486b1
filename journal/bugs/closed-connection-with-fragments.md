# A closed connection with unsent fragments stayed counted

**Found by** an independent model tester of the clients: `MULTIPLEX FRAGMENTS`, large replies, `QUIT` with further input behind it, and a close. All 10 such connections stayed counted.

**Cause.** The close discarded the fragments, which were the connection's last work, and nothing checked again whether it had drained.

**Fix.** `handleClose` checks that. This has no cost.

**Test.** `StalledConnectionTest.endsAClosedConnectionWhoseLastReplyHadUnsentFragments`.
