# `CLUSTERDOWN` made go-redis repeat a pipeline's writes

Found by an independent model tester of the router. A pipeline read from a group that was down, and then ran `GETDEL` and `SET NX` on a healthy one. By its source, go-redis resends all three, and returns null for the last two.

**Cause.** go-redis resends a whole pipeline whose first reply starts with `CLUSTERDOWN` and a space. On a Redis cluster, it sends each node its own pipeline.

**Fix.** The error has no description, so the space is missing. Programs that compare the first word, such as redis-py and the `import` of 0.3.0, see the same code. The description is logged at the level `DEBUG`.

A first attempt shortened only the first reply after an idle moment. But the automatic pipelining of go-redis 9.24 shares a connection, so any reply can be a pipeline's first. Another code would have broken the programs that follow the documents of 0.3.0.

| Standalone client, with defaults | Errors after which it resends |
|---|---|
| go-redis 9.24.1 | `CLUSTERDOWN`, `TRYAGAIN`, `LOADING`, `READONLY`, `MASTERDOWN` and `NOREPLICAS`, each with a space; `ERR max number of clients reached` |
| redis-py 7.4.0 | Those that it maps to `ConnectionError`: `LOADING`, `NOAUTH`, `WRONGPASS`, and `ERR max number of clients reached` |
| ioredis 6.2.0, node-redis 6.4.0 | None; only their cluster and failover clients look at these codes |
| Jedis 8.0.2, Lettuce 7.9.0 | None. Jedis uses `CLUSTERDOWN` to choose an exception class, and Lettuce's classes do not contain it. |

Outside `CALL` and `MULTIPLEX`, a router now sends only the errors of authentication and of the connection limit among these, and no command has run before them. go-redis itself was not run.

**Cost.** The reply does not name its cause. A program that matches `CLUSTERDOWN` with the space must drop the space. go-redis no longer retries the error itself.

**Test.** `ShardOutageTest.clusterDownHasNoDescription`.
