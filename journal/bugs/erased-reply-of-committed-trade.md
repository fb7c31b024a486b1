# A trade that had taken effect was answered with `REQIDEXPIRED`

**Found by** an independent model tester who checked recorded histories.

**Symptom.** The reply to a decision was lost, and `ERASETAG` erased the home before the router sent it again. The client got the error that means "not executed", and the buyer had the item.

**Cause.** The home wraps the stored reply of a committed attempt in an array. That hid the error from the router's check for a refusal after a send with an unknown outcome.

**Fix.** The router still applies the decision. It then replies `TIMEOUT`, as it does for a write on one slot.

**Test.** `TradeResendTest.committedTradeWhoseReplyWasErasedIsNotReportedAsRefused`.
