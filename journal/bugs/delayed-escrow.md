# A delayed first step reopened a finished trade

**Found by** an independent model tester of the examples.

**Symptom.** A paused router held `openEscrow` while the game server repeated the trade, which returned false. When the router resumed, the item
left the seller again. If the repetition had only found the listing reserved, the seller's next login then charged the buyer.

**Cause.** A refund deleted the only record that stopped step 1, and a refused step 1 recorded nothing.

**Fix.** A refund records the trade in `{seller}:refunds`, and step 1 requires its absence. A refused step 1 raises a count in `{seller}:refusals`, which
each attempt must match, and only then reads whether an earlier attempt has opened the escrow.

Recording a refusal as a permanent decline is shorter, but a buyer who met a reserved listing could then never buy it.

**Cost.** A refused step 1 takes one more write, and leaves one field with the seller.

**Tests.** The example is now one transaction: `ExamplesTest.delayedAttemptDoesNotCompleteARefusedTrade` and
`delayedAttemptDoesNotChargeForAnItemThatTheSellerHadLacked`.
