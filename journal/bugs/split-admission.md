# A split used the margin of free space, and ignored a pin

**Found by** a model's reading of the code, and shown in the simulator.

**Symptom.** A split that had passed its check could make its group answer `NOSPACE`. The balancer completed a split although `balancer pin` had succeeded during its preparation.

**Cause.** The check was that of a copy, which may use three quarters of the margin. A pin ended only the balancer's moves.

**Fix.** A member needs the shard's size above its margin. A pin cancels the balancer's attempt. Once the switch has been requested, the pin waits for the outcome, and fails if the shard was split.

A switch that a former coordinator has requested [needed a second fix](pin-missed-a-former-switch.md).

**Test.** `SplitAdmissionTest`.
