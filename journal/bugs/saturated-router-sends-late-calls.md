# A saturated router sent only calls that had no time left

**Found by** a fixer's reading of the code, while looking for a defect behind the low [goodput in a burst](../queue-delay.md) on saturated routers.

**Symptom.** In a unit test that offers a router three times its capacity, 7% of that capacity ended in time with a timeout of 100 ms, and 22% with 300 ms.

**Cause.** A router caught up by refusing input that was older than a fifth of its own request timeout, 300 ms. With a shorter timeout of the call, the backlog grew until the oldest call that had not expired was just about to.

**Fix.** While it has a backlog, a router also refuses a call that has waited for half of its own timeout.

**Cost.** After a short pause of a busy router, such a call gets `TRYAGAIN` although it might have ended in time.

**Still open.** `bench overload` uses 500 ms, with which that test passed before the fix. Its goodput on saturated cores was not measured again: refusing and resending a call take CPU time too, which only more speed or more cores provide.

**Test.** `QueueDelayTest.saturatedRouterSendsOnlyCallsThatCanEndInTime`.
