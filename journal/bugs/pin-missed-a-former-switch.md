# A pin did not stop a split whose switch a former coordinator had requested

**Found by** the model that fixed [the pin during a preparation](split-admission.md), and shown in the simulator.

**Symptom.** `balancer pin` succeeded, and a delayed request of the deposed coordinator then split the shard. The same could follow an attempt's timeout.

**Cause.** Only the memory of a running attempt knew of the request, and any later primary obeyed it.

**Fix.** The balancer stores the route and the term before it requests the switch, and only the primary of that term logs it. A pin that finds such a record ends the term, and waits for the
next primary's reports. It then succeeds, or fails because the shard was split. Ending the term at every first pin after an election would need no record, but would pause groups that never split.

**Cost.** An automatic split takes 100 ms longer. Such a pin pauses the group's writes like a switchover. The record needs level 5, so the bug remains until `cluster upgrade`.
Ending the term at each pin below that level would not close it: a request of 0.3.0 names no term, and a primary of 0.3.0 ignores the term.

**Test.** `SplitAdmissionTest.pinPreventsTheSplitWhoseSwitchAFormerCoordinatorHasRequested`.
