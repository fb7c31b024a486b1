# A second overflow of its volume ended a node

**Found by** a search for the cause of one failure of `FullDiskTest`. Six runs under CPU load passed. A run whose members were paused while their volumes were filled failed.

**Symptom.** Another program filled the volume twice, about 1 s apart. Each fill met a flush, and the member exited. That the first failure had this cause is inferred.

**Cause.** A second overflow within 5 s counted as a program that keeps taking every free byte.

**Fix.** The process restarts its node three times in a row before it exits. Under such a program, it exits a few seconds later.

**Test.** `InProcessClusterTest.nodeRestartsThreeTimesInARowBeforeAFullVolumeStopsIt`.
