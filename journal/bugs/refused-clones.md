# A refused clone displaced a running member

**Found by** an independent model tester of replication, on real processes.

**Symptom.** A second process ran with a member's node ID, on an earlier copy of its disk, and the coordinator refused it. After a coordinator
election it was listed, and the healthy member exited with `was superseded`. With a clone of each member, the group served the copies and
lost an acknowledged write.

**Cause.** The refusal existed only in the memory of the elected coordinator. Its successor gave the node ID to the first heartbeat.

**Fix.**

- For 3 s after an election, a process at another address waits for the listed one, as it does at any other time.
- A duplicate that has the disk ID of a verified member, and lacks entries that this member has committed, stores a new disk ID. It is
  blank from then on, also after a restart, and keeps its data.
- A blank process at a new address joins only beside two members that are not blank. If those can serve, a clone also waits until their primary
  has excluded the position.

**Rejected.** Letting the clone exit changes nothing under a supervisor. Blanking every refused duplicate is unsafe: delayed heartbeats of a
dead predecessor would blank the only real disk. Requiring just two peers that are not blank failed the test: when a partition ended, a clone
joined between the heartbeats of the second member and the third.

**Cost.** A member that moves to a new address during an election joins up to 3 s later. `JoinRefusal` has a new, skippable field.

**Test.** `RefusedCloneTest`, and the mutants in `clones.toml`.
