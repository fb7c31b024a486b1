# A coordinator's crash during an appointment stopped a group with two intact members

**Found by** an independent model tester of client histories, on real processes.

**Symptom.** A follower was dead and excluded, and the primary restarted. The coordinator crashed between storing the appointed term and sending the
appointment. No primary followed.

**Cause.** An exclusion counts only in the last appointed term, in which no log had an entry.

**Fix.** The coordinator stores the chosen incarnation with the term. That process had every commit, and each later one needed it, so it can be
appointed again with any second reply that is not blank. The identity model passes with this rule.

**Cost.** `GroupRecord` has a new, skippable field.

**Test.** `FailoverLivenessTest.lostAppointmentIsRepeatedBesideAnExcludedMember`, and the mutant `AppointRestartedPrimary`.
