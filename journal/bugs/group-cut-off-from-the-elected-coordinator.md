# A group that was cut off from only the elected coordinator had no failover

**Found by** a model's review of `isolated-coordinator-resigns.md`.

**Symptom.** One of three groups lost its links to the elected coordinator. Its crashed primary was never replaced, although the other two coordinators
reached every node.

**Cause.** The others reported only unanswered nodes, so the elected one could resign safely only for a majority. It did not know whom else they reached.

**Fix.** Every node already confirms a connection to each coordinator every 5 s. While a coordinator hears unanswered nodes, it also reports those
contacts, and the nodes that ask to join. The elected one resigns if another reaches two members in more groups. The former rule decides only a tie,
so no two coordinators resign for each other. The first version counted contacts from before the partition, which caused a needless election.

An independent model tester then caused repeated resignations with a group that kept pausing, and with one that reached only a coordinator whose
disk hung. A node that the elected coordinator has heard within 3 s now counts as reached, and only a candidate's contacts count.

If every coordinator missed a different group, one group still had no failover. A node that has lost its primary is now reported like one that asks to join. In a tie, the
elected coordinator resigns for one that reaches such a group, but only 15 s or more after its election. Relaying fences and appointments would avoid that election, with far more code.

**Cost.** `StallReport` has a new, skippable field. If each coordinator misses a group that no failover can repair, they take turns every 15 s or so.

**Test.** `CoordinatorReachTest`.
