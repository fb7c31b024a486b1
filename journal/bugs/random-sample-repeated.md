# After one slow `HRANDFIELD`, equal commands got the same sample

**Found by** an independent model tester of the clients.

**Symptom.** After one draw of at least 375 ms from an unchanged hash, 20 further draws gave two distinct samples. After a node's pause of 0.5 s, 95 of 200 draws from 1.5 million fields returned one field.

**Cause.** A node gives the result of a slow read to each equal one for a minute, so that a retry succeeds. Nodes and routers also join equal reads of one client. None of them excluded random results.

**Fix.** A sample goes only to the attempts with its read ID, and routers do not join draws. Only the router knows whether a client has got a sample. So it gives a draw without a read ID one of its own,
and passes that of a failed draw to one later equal draw. A node honors such an ID only while the rows are unchanged.

| Failed attempt | Why it failed |
|---|---|
| A sample that is complete only after its attempt's deadline serves one further read | A router accepts a late reply, so two clients still got it |
| No sharing without a client's read ID | The largest draw then never succeeded in a `CALL` on a busy host, which `CommandLimitsTest` showed |

**Cost.** Equal concurrent draws each run, which at first [took minutes](concurrent-draws-took-minutes.md) for the largest. The router looks for the command's name among the arguments of each read.

**Tests.** `RandomSampleTest`, and `DuplicateCallsTest.equalDrawsAreBothSent`.
