# The receipt example paid twice beside a server with the example of 0.3.0

**Found by** an independent model tester of the fix for [a grant after an erasure](receipt-granted-after-erasure.md), which caused it. No release has it.

**Symptom.** A server with the new example granted a receipt. A server with the example of 0.3.0 got the receipt again, and added the gold again.

**Cause.** The new example checked the player's `receipts` hash but no longer wrote it, and the old one checks only that.

**Fix.** The grant's transaction writes both records.

**Cost.** One field for each receipt under the player's tag, as in 0.3.0.

**Test.** `ExamplesTest.recordsTheGrantInTheHashThatEarlierServersCheck`.
