# A player's restore omitted later trades, and duplicated the item

**Found by** two independent model testers, of the backup and of the runbooks.

**Symptom.** `laterTrades` was empty, and both players had the sword after the restore. The trade was within one slot, in a gap of the backup, after the newest point, or in a cluster that had been restored from that archive.

**Cause.** The command listed the two-phase transactions that the archive happened to have, and never asked whether it had all later writes.

**Fix.** A write with a request ID that changes another hash tag is a trade too. After it has read the live keys, the command reads the shard's sequence, and continues the history until a point reaches that. Its write is guarded by the
versions that it read, so it undoes no write outside the list. It refuses after a gap, without such a point, and for another cluster's archive, unless `--allow-incomplete-history` is given.

Comparing key versions with the archive was rejected: it misses a trade that deletes the key.

**Cost.** The preview and the restore wait for up to one interval, and the player's keys must not change in that time. A stopped backup or a restored cluster needs the option. Pipelined writes of two tags that a router has combined
count as a trade.

**Tests.** `PlayerRestoreSafetyTest`, `TagHistoryTest.writeToAnotherTagOfTheSameSlotIsATrade` and `laterGapAndUnarchivedWritesAreKnown`.
