# Folding as the protocol page said corrupted an entry

**Found by** an independent model tester of recorded histories.

**Symptom.** A client with `TRANSACTIONS` but without `SPLITS` added `0x51 << 56` to an entry that the router had folded, and its next call was refused.

**Cause.** The page did not mention that a router returns folded entries.

**Fix.** It states that an entry with a nonzero top byte is folded.

**Cost.** None.

**Test.** None in the project; the libraries already followed that rule.
