# A participant's line omitted a peer with the same slot number in another pool

**Found by** an independent model tester of the operator's tools.

**Symptom.** `otherKeys` lacked that side, in one of 16,384 such trades.

**Cause.** The participant's own key was removed from the list by its slot number.

**Fix.** If several participants have that number, the line keeps them all, its own included. The tester also noted that two players in one slot are one side, of which one key is named. A player's restore [now names both](later-trade-omitted-a-player.md).

**Test.** `ReceiptPeersTest`.
