# An oversized request got two replies

Found by an independent model tester of the router. A request had a value of 9 MiB and one of 513 MiB, behind a plain write. It got two errors,
so each later command got its predecessor's reply.

**Cause.** The parser reported the second length while it was discarding the frame, and the connection answered every report.

**Fix.** A report says whether its frame already has a reply. It then only decides about the close. This has no cost.

**Test.** `PipelineFailureTest.answersARequestWithTwoOversizedValuesOnce`.
