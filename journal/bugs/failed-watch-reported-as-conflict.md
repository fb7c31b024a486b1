# A failed WATCH was reported as a conflict

Found by an independent model tester of stock clients. After a `WATCH` got `TRYAGAIN`, the library returned the connection to its pool. The next user's
transaction, which watched nothing, got null, and Jedis and Spring took that for a commit.

**Cause.** A watch whose read had failed made `EXEC` reply null, whereas one that the router had refused made it reply `EXECABORT`.

**Fix.** Both now get `EXECABORT`. Running the transaction was rejected: the router cannot tell that the connection has a new user, and an `EXEC`
must not run without its guard. A library that ignores the error of an `EXEC` still misses the failure.

**Cost.** A client that pipelines `WATCH` with its transaction sees a second error instead of null.

**Test.** `ClientConnectionTest.doesNotRunExecWhoseWatchFailed`.
