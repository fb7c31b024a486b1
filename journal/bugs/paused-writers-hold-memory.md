# The waiting writes of paused clients stopped all large commands

**Found by** an independent model tester of the core. It came from [keeping such clients connected](evicted-client-repeated-write.md), and was never released.

**Symptom.** 100 connections each pipelined eight `SET` and `GET` of 2 MB, and read nothing. Another client's commands of 300 KB got no reply in 30 s.

**Cause.** No command starts while its client does not read. An eviction freed input and replies, but not those parsed commands, which hold up to 16 MiB on each connection.

**Fix.** An eviction also fails the commands that have not started, if they hold more than the output that cannot be spilled. They get `CLUSTERDOWN` in their order, so the writes behind them on their slots do not run.
They fail at once, which lets the finished replies behind them be spilled too.

**Cost.** Under memory pressure, a client that pauses for two seconds in a pipeline of large writes must retry them.

**Test.** `ConnectionLifetimeTest.skipsTheSavesThatWaitForAPausedClientAndTheirUnlock`.
