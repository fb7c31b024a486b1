# EXEC ran after a refused WATCH

Found by an independent model tester of the router, with a `WATCH` inside `MULTI` and one without a key.

**Cause.** Each check of `WATCH` had to abort the transaction itself, and two did not. Nor did the check of the password.

**Fix.** `ClientConnection.refuseCommand`, which answers every refused command, aborts it. So does a discarded frame whose name is unknown. This
has no cost.

**Test.** `PipelineFailureTest.doesNotRunExecAfterARefusedWatch`.
