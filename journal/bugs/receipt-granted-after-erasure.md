# The receipt example granted a payment again after `ERASETAG`

**Found by** an independent model tester who followed the guide.

**Symptom.** A second presentation of an erased player's receipt created the profile again, with the gold.

**Cause.** The only record of the grant was under the player's tag.

**Fix.** One transaction marks the receipt and adds the gold. Marking it in a third step would leave the same gap after a crash.

**Cost.** The grant is a transaction on two slots.

**Test.** `ExamplesTest.grantsNoReceiptAgainAfterTheErasureOfItsPlayer`.
