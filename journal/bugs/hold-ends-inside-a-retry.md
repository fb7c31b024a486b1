# A slot's hold ends between a retried save and its unlock

**Found by** an independent model tester of the router. A save timed out, and the hold refused its late unlock. The client kept repeating both, in two sends
10 ms apart. For 12 of 20 clients, the hold refused the save and ended before the unlock, which ran. This bug is open.

**Cause.** A hold that has refused a write [admits none](retry-overtakes-refused-save.md) for the rest of its second, and those refusals start no new hold.
Before that rule, the save's retry ended the hold, so this is a regression.

**Why it is not fixed.** With separate sends, the pipelines `[A, B] [A, B] ...` and `[A] [B, A] [B, A] ...` are the same input. The hold must end at an `A`
for the first, and at a `B` for the second. These rules were rejected by that argument, without being built:

| Rule | Result |
|---|---|
| After the second, only the first failed key ends the hold | With the second input, `A` always runs behind its refused `B` |
| Each refusal extends the hold | A client that retries within a second never writes the slot again |

**Test.** `PipelineFailureTest.refusesAnUnlockWhoseSaveWasRefusedAtTheEndOfTheHold` is an expected failure.
