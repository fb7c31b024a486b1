# A forced recovery duplicated a traded item, and nothing reported it

**Found by** an earlier review, and shown on real processes by an independent model tester of disks and runbooks.

**Symptom.** A trade was acknowledged while one member of the seller's group was down. The other two lost their disks 3 s later. After the forced recovery both players had the sword,
and no output or log named a key.

**Cause.** The home deleted its decision a second after the confirmation, and a participant kept nothing. If the survivor had the intent but not its resolution, the missing decision even aborted that part.

**Fix.** From format level 5, each side keeps a receipt: the home when it deletes the decision, and a participant when it applies its intent. `TXNQUERY` answers from the receipt, so a surviving intent
is applied. `group recover` and `cluster check-trades` read every receipt, and then look up each other part that it names. A part without an intent, a decision or a receipt is listed. Receipts are discarded
only if they are older, by `--request-id-retention`, than the last time at which every member of every group was current. The output names that watermark, and each shard that has not answered.

Three designs were rejected. Keeping the decisions longer holds them in memory, and does not help when the home is lost. Expiring request records last an hour by default, while a member can be behind for longer, and a scan of them
reads every write's record. Comparing prepare sequences with the lost ranges also misses a lost home.

**Cost.** One more row for each part of a trade, in entries that exist anyway; its effect on throughput was not measured. While any member is down or lags, receipts accumulate in all groups, and with them the names of erased keys that have traded.
A shard with trades compacts its receipts every five minutes. The check reads all receipts of the cluster. It needs level 5, one table of rows, four messages and one administrative command.

**Test.** `HalfDoneTradeTest`, and `StorePurgerTest.discardedReceiptsLeaveTheTableFiles`.
