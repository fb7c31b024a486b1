# A cancelled call consumed the only `BADTOKEN` (partly open)

**Found by** an independent model tester of the clients. Release 0.3.0 has it.

**Symptom.** A Python read under `asyncio.wait_for` timed out while its group was down, and the library kept retrying it. After a forced recovery, the session read the value from before its lost purchase, and
the application never saw `BADTOKEN`.

**Cause.** `BADTOKEN` clears the session's entries, even if nobody receives it.

**Fix.** In Python and Java, the entries stay if the call's future is already cancelled or complete, so the next call is refused again.

**Open.** The library cannot see that an application ignores a future that is still pending: a Node promise that has lost a race, a `get` with a timeout, or a cancelled dependent stage. Nor does it see a cancellation
between the reply and its delivery: with `orTimeout` aimed at the reply, a second tester lost the error in 11 of 769 Java reads. Refusing every call until the application starts a new session would close this, but breaks the documented rule that the next call works; it was not built.

**Tests.** `CallOutcomeTest.badTokenOfACancelledFutureLeavesTheRefusedEntry`, and two tests of `BADTOKEN` in the Python client's `ClientTest`, of which one is expected to fail.
