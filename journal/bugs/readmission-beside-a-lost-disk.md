# An intact primary and follower wait in a new epoch beside a lost disk

**Found by** the simulator, with seeds 400026 at b0839ea2, 7029633 at 8feaf65e and 7039776 at 81a60373. It is a [limit](../../docs/promises.md#availability).

**Symptom.** Follower B was excluded, and had caught up. Follower C, which had to commit the readmission, lost its disk, and a metadata epoch began. Primary A asked for a new term, and the group waited for `group resume`.

**Argument.** Let A and B be cut off. C and a clone of A commit in a later term, as in `GroupConfirmationTest`. The clone fails, C loses its disk, and the metadata returns to before the clone's join. A, B, the
empty C and the coordinators have the inputs of the harmless run.

| Attempt | Why it fails |
|---|---|
| Count the readmission once B has it durably | The superseded A can give it to B as well |
| Count the empty C as a report | That [lost a write](old-and-empty-disk-beside-old-metadata.md) |
| Forbid the term of C and the clone | They have the inputs of A's reboot beside an excluded B, which must resume |

Another model tried to refute the argument, and failed:

| Attempt | Why it fails |
|---|---|
| Let A's last acknowledgement from C prove that C had no later term | It is the same message in both runs, and only a clock would date it |
| Trust a coordinator that has kept its record and is not ahead | It may have been cut off with A and B |
| Let a successor of A count only once B has stored it | B is excluded because it may be dead, so A's reboot would need an operator after two faults, instead of four |

The simulated operator now acts if the unconfirmed group's primary asks for a new term.

**Tests.** `GroupConfirmationTest.supersededPrimaryDoesNotConfirmTheGroupWithItsExcludedFollower` is the harmful run. `UnattendedResumeTest.operatorResumesAGroupWhoseReadmissionCannotCommit` is the harmless one, with the procedure.
