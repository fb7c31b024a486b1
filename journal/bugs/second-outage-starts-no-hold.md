# A refused save held no slot in a connection's second outage

**Found by** an independent model tester of the router. A connection pipelined a read and a save for players whose writes had failed in an earlier outage.
All 100 unlocks that arrived 200 ms after the errors ran, with their saves absent.

**Cause.** A slot's failed writes stayed in the table after their hold had ended. The refused read made that entry current again, and it had already had its hold.

**Fix.** An outdated entry is removed before its slot is refused.

**Cost.** A second outage refuses the same writes as the first.

**Test.** `PipelineFailureTest.holdsTheSlotOfASaveBehindARefusedReadInASecondOutage`.
