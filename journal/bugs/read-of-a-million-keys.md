# An MGET of a million keys never succeeded

Found by an independent model tester of the commands. On one group, every attempt got `TRYAGAIN`, as did half of those with 300,000 keys.

**Cause.** The router sent the parts for all shards at once, with one deadline. They expired behind each other in the nodes' queues.

**Fix.** A command has about 100,000 keys in flight, and its timeout starts again with each further part. A part that is too large by itself gets the
node's `TOOLARGE`. Answering `TOOLARGE` at the router's deadline was rejected, because overload or an outage would then look permanent.

**Cost.** Such a read can take longer than `--request-timeout`, and uses fewer groups at a time.

**Test.** `RefusalTest.completesAReadOfAMillionKeysPartByPart`.
