# The Python client could not resolve a host name after the main thread had returned

**Found by** an independent model tester of the client libraries.

**Symptom.** Every call failed with `UNAVAILABLE` after a router's restart.

**Cause.** `asyncio` resolves names in the default executor, which then refuses work, and which the application can also fill. The error was not reported.

**Fix.** Each lookup has a daemon thread, and any exception ends the attempt with its text.

**Cost.** One short thread for each connection attempt to a host name.

**Test.** `test_a_host_name_is_resolved_without_the_default_executor`.
