# A player's restore reordered the fields of a small hash

**Found by** an independent model tester of the operator's tools.

**Symptom.** An inventory of `sword, shield, bow, potion` came back in alphabetical order, although a small hash keeps its insertion order.

**Cause.** The archived fields were sorted by name, and a missing field was appended.

**Fix.** The fields keep their stored order. If changes of single fields would give a small hash another one, the restore rewrites it.

**Cost.** The preview then shows the whole hash.

**Tests.** `TagHistoryTest.hashHasItsInsertionOrder` and `LiveTagTest`.
