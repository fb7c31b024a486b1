# After one slow `HRANDFIELD`, equal commands got the same sample

**Found by** an independent model tester of the clients.

**Symptom.** After one draw of at least 375 ms from an unchanged hash, 20 further draws gave two distinct samples. After a node's pause of 0.5 s, 95 of 200 draws from 1.5 million fields returned one field.

**Cause.** A node gives the result of a slow read to each equal one for a minute, so that a retry succeeds. Nodes and routers also join equal reads of one client. None of them excluded random results.

**Fix.** A sample goes only to the attempts with its read ID, and routers do not join draws. A RESP client needs no sharing, because its router waits for the first attempt.

**Failed attempt.** A sample that was complete only after its attempt's deadline served one further read. But a router accepts a late reply, so two clients still got it.

**Cost, and what stays open.** From a library of 0.3.0, which sends no read ID, a draw that outlasts `--request-timeout` never succeeds.

**Tests.** `RandomSampleTest`, with that case as an expected failure, and `DuplicateCallsTest.equalDrawsAreBothSent`.
