# A player's restore omitted one of two other players who share a slot

**Found by** an independent model tester of the operator's tools.

**Cause.** A decision has one key of each slot, and `laterTrades` printed only those.

**Fix.** `TradeSides` reads each other side's intent or decision from the archive, and adds a key of each hash tag in that entry. Unlike the entry that applies a participant's part, these precede the player's own, so the command
never waits for them. A side that it cannot find is missing history. Listing every tag in the decision was rejected, because each trade would pay for it, and older archives would still lack them. `changes` still names one key for each slot.

**Cost.** A player's restore reads about one more segment for each other side of a later trade, and needs `--allow-incomplete-history` if that is missing.

**Tests.** `PlayerRestoreSafetyTest.previewNamesBothOtherPlayersOfATradeWhoShareASlot` and `TagHistoryTest.tradeWhoseOtherSideTheArchiveLacksIsReported`.
