# SIGTERM cut a received pipeline

Found by an independent model tester of the router: 230 to 370 of 2,000 commands got a reply, and some writes ran without one.

**Cause.** The router kept starting commands until its drain timeout closed the connection.

**Fix.** After three quarters of that timeout, the commands that have not started get `TRYAGAIN`. **Cost:** some of those would have run in the last quarter.

A model tester pointed out that one command for a paused group could still outlast the drain, and withhold all later replies. Deadlines now end before the exit
(`RefusalTest.answersACommandForASilentGroupBeforeTheRouterStops`).

**Test.** `SlowPipelineTest.terminatedRouterAnswersTheCommandsThatItHasReceived`.

**Replaced** in 0.3.0; see [ordered commands wait](../ordered-commands-wait.md).
