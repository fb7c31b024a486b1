# The receipt example paid a grant of 0.3.0 again after an erasure

**Found by** an independent model tester of the clients.

**Cause.** The former example recorded a grant only under the player's tag. After `ERASETAG`, its claim looked unfinished.

**Fix.** A refused grant marks the claim, and `markClaimsGranted` marks all of a player's before an erasure. The claims of a player who was erased earlier equal unfinished ones.

**Test.** `ExamplesTest.grantOfAnEarlierServerOutlivesTheErasure`.
