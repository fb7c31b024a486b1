# Replies that were still arriving ended a router

Found by an independent model tester of rows. On a busy machine, twelve connections that each read 32 MB exhausted a router's heap.

**Cause**, from the code: a reply counted in the budget only after it had been decoded. Until then the only limit was for each connection to a node, of
which each event loop has its own, and a slow read is sent to further members.

**Fix.** Each fragment is reserved in the process's budget as it arrives (`ReplyMemory`). A reply that does not fit is discarded, and its call gets
`TRYAGAIN` or `TIMEOUT` unless another send may still be answered. A reply that has come further has a slightly higher limit, so that the
shorter of two is discarded. Pausing the connection was rejected: it would delay small replies, and partial replies could wait for each other.

**Cost.** A discarded reply's transfer is wasted.

**Test.** `ServerMemoryTest.refusesAReplyAboveTheBudgetWithoutDecodingIt` blocks the decoding threads, as a busy machine does.
