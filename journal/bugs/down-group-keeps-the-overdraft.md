# A save for a down group kept the large commands of other groups waiting

**Found by** a model's reading of the code, and then shown on real processes. An independent model tester of the clients met it too, with saves of 8 MiB. 0.3.0 has the same overdraft.

**Symptom.** 600 saves of 500 KB waited for a paused group on a router of 768 MiB. Reads and writes of 7 MB on a healthy group took 14 s, until that outage was reported, and so did some reads of 100 KB beside them.

**Causes.**

1. A command above the reserve, a sixteenth of the pool, needs the overdraft, and one of the saves held that.
2. A waiter could use the reserve only if that was open to its group when the wait began. One large request fills its group's share, and so closed the reserve for itself, and for the requests that arrived meanwhile.

**Fix.** Each waiter names its group, and the pool decides whenever it serves them. A waiter to which the reserve is open borrows the overdraft if the holder's part fits in the reserve, so the bound on memory is unchanged.
The holder gets it back afterwards. Otherwise each loan would let a further save take a part of the reserve for good.

| One run each, for 5 s | Slowest read of 7 MB | Write of 7 MB | Read of 100 KB |
|---|---|---|---|
| Before | 14.8 s | 13.8 s | 14.3 s |
| The loan, with large requests left out of the share (removed) | 12.5 s | 12.3 s | 12.5 s |
| The loan, and the decision at each serving | 0.6 s | 0.8 s | 0.2 s |

**Still open.** A holder with more than the reserve cannot lend: a small heap holds only one of the largest commands, and the borrower's size is unknown until its reply arrives.

**Tests.** `PausedGroupCreditTest.repliesAboveTheReserveDoNotWaitForThePausedGroup` and `readThatWaitsWhileItsOwnGroupIsFullGetsTheReserveAfterwards`, and
`CreditPoolTest.completesOrderedCommandsBesideCallsAndBorrowersWithinTheHeap`. `PausedGroupCreditTest.writeAboveTheReserveLeavesTheOverdraftToAnotherGroup` is an expected failure.
