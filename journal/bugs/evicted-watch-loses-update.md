# A close for memory made ioredis run `EXEC` without its `WATCH`

**Found by** an independent model tester of the clients.

**Symptom.** A connection watched 201 keys, and was idle for a second while other clients needed the router's memory. The router closed it. ioredis reconnected silently, and its `EXEC` replaced an acknowledged write.

The same tester showed that redis-py resent `GET mail` and `SESSION ... REQID ... DEL mail` after such a close, and read nothing.

**Cause.** The router kept a connection open only if it had sent a [plain write](evicted-client-repeated-write.md). A client also continues a transaction on a new connection, without its `WATCH` or `MULTI`, and a request ID does not protect the read before its write.

**Fix.** `ClientConnection.isUnsafeToClose`, which every close of the router's own choice asks, also holds after any write, and in an open or aborted transaction. Its `EXEC` gets `CLUSTERDOWN` instead.

**Cost.** More paused clients keep their connections, and their replies use temporary files.

**Tests.** `ConnectionLifetimeTest.keepsAClientWhoseOpenTransactionIsEvicted` and `keepsAClientWithAWriteWhoseUnreadReplyAnotherClientWaitsFor`.
