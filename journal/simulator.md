# Simulator

**Problem.** The two bounded models leave out membership change, snapshots, tokens and request-ID expiry, and are not
the code that runs. The simulator runs the production classes; docs/internals/simulator.md describes it. A passing seed proves
little unless a broken rule would have failed it, so mutants measure the simulator.

## Decisions

- **Checks at each reply, with no search for a linearization.** Each write increments a field of its own, so a profile
  names the set of writes in it. Staleness, double application and order are then set comparisons.
- **Threads without threads.** A worker task that is suspended inside a disk call runs later events on top of its own
  stack frame, at most three deep. That interleaves reads with apply batches, and allows a crash inside a task. The cost
  is that a script's stop condition is not evaluated meanwhile. The move matrix missed its freeze step in 17 of 36 runs
  for that reason, and now runs without suspension.
- **A few fault kinds for each seed.** With kinds and triggers drawn from everything, 4.6% of seeds truncated a log and
  6% lost a write's outcome. Failover and move profiles, more frequent faults and shorter failure timeouts together
  raised that to 9.5% and 11.5%.
- **A worst-case stale router.** It was added because three read mutants seemed to survive 1,500 seeds. That evidence
  was wrong: the mutation tool missed the first failure line, to which Maven had prefixed a color code. We kept the
  router, since it tests storage without relying on the production router's caution, but did not measure its own gain.
- **One check was wrong.** It compared a read's token with the reply's position hint, which is 0 once the shard has left
  the node. The clients' check of the rows themselves covers that case.

## Bugs found

| Found by | Bug |
|---|---|
| Several of 30,000 seeds | A move knew only the other group's original members. After a replacement became primary, the target never learned of an abort and kept its import forever. |
| Seed 10679 of that run | A replaced primary that still ran captured the move's messages from the real one. |
| 1 of 30,000 seeds | A member reported itself verified before that was durable, and was blank again after a crash. One more lost disk then stopped the group. |
| Forced recovery at each move step | After the recovery of a group that had received a move, blank followers took their own partial log for discarded history, and wiped themselves in an endless loop. |

All four are liveness bugs, and are fixed. No seed showed a lost write or a wrong answer.

## Runs

| Commit | Seeds | Failed | Thread time for each seed |
|---|---|---|---|
| 28bd4c2 | 33,000 | 9: eight leaked imports, and the verification bug | 44 to 57 ms |
| 56a9c9f | 5,000 | 0 | 177 ms, on cores that were oversubscribed about four times |

The second run has the fault profiles, the stale router and the handoff that carries its last writes.

## Mutants

`tools/mutate.py --seeds 200` at 56a9c9f, with the tool and mutants of 4a7f3f1. The unmodified code passed the same
seeds and tests. All 24 mutants are caught: 14 within 50 seeds, and 10 by a script after passing 200 seeds. Where the
code enforces a rule in several places, the mutant removes all of them.

At fd38e8f the same command caught these 24 again, and two more: `LogStaleWorkerResult` (seed 103) and `IgnoreLargeTailWrites`
(seed 3).

| Mutant | Removed rule | Caught by |
|---|---|---|
| TrustTokenAsCommit | A token never proves that an entry committed | seed 17: TokenRead |
| PrimaryReadsUnconfirmed | A fresh read on the primary waits for a follower to confirm the term | seed 47: FreshRead |
| FollowerReadsUnconfirmed | A fresh read on a follower waits for the primary's commit index | seed 1: FreshRead |
| ReadBeforeTermCommit | The primary supplies a read index only after an entry of its term has committed | seed 5: FreshRead |
| ReadFromImport | A fresh read needs ownership: an importing group does not answer | seed 2: FreshRead |
| CheckOwnershipOnArrival | A fresh read needs ownership at the moment of the answer | `MoveRuleTest.freshReadWhoseConfirmationFollowsTheHandoffIsRefused` |
| AnswerReissuedTerm | A member answers one fence attempt for each term | `FailoverRuleTest.memberAnswersOneFenceAttemptForEachTermEvenAfterRestart` |
| FenceReplyOmitsPendingWrites | A member finishes its pending log writes before it answers a fence | seed 1: NoAckAfterFence |
| AcceptOlderTerm | A member never acknowledges an older term after a fence | seed 19: NoAckAfterFence |
| AppointFromOneReport | An appointment compares two verified members, or all three | seed 46: SingleEntryPerCommittedIndex |
| AppointFromUnverified | Unverified members do not count toward the two-member rule | seed 18: DurableLog |
| RestartStaysVerified | Every restart leaves a member unverified | seed 7: DurableLog |
| SkipTermRead | A restarted member reads the highest allocated term | `FailoverRuleTest.restartedMemberDoesNotHelpThePrimaryThatItWasFencedFrom` |
| ReadAppointedTerm | That term is the highest allocated one, not the last appointed one | `FailoverRuleTest.restartedMemberDoesNotHelpThePrimaryThatItWasFencedFrom` |
| ForgetOwnTerm | A restarted member keeps its own term if that is larger | `FailoverRuleTest.restartedMemberDoesNotHelpThePrimaryThatItWasFencedFrom` |
| LoseTwoDisks | The all-three rule allows at most one blank member | `ForcedRecoveryTest.sourceThatLostItsHandoffDropsTheShard` |
| HandOffCommittedSequence | The handoff names the last appended sequence, not the last committed one | seed 5: FreshRead |
| WriteAfterHandoffAppend | No write follows an appended Handoff | seed 1: NoUnexpectedException |
| AbortAfterHandoffAppend | No abort follows an appended Handoff | `MoveRuleTest.uncommittedHandoffAdmitsNeitherWriteNorAbort` |
| DiscardOnTimeout | The target never discards an import on its own | `MoveFaultMatrixTest.moveEndsWhileTheFaultyHostStaysDown` |
| ActivateOnTimeout | The target never activates on its own | seed 2: UniqueSequenceInEpochOrder |
| ForgetEarlierOutcomes | A group answers for every ended move, not only the latest | `MoveRuleTest.targetLearnsOfAbortAfterTheShardHasMovedElsewhere` |
| AcceptOlderMoveId | A move into a group needs an ID above every ID that the group has seen | `MoveRuleTest.offerOfAbortedMoveDoesNotReplaceImportThatAwaitsActivation` |
| DeleteFilesByShard | Cleanup deletes only the directory of the move that it names | seed 17: NoUnexpectedException |

Three mutants stand for a rule that the code keeps in another form. `HandOffCommittedSequence` drops the uncommitted
writes from the handoff, since the target no longer commits them beforehand. `AcceptOlderMoveId` targets
`MoveInPrepare`, the first entry of a move into a group. `ForgetEarlierOutcomes` narrows the comparison with the highest
move ID, from which a group derives all outcomes.

## Old disks just after a move

Three of the seeds 40,000,000 to 40,100,799 failed on f75f82c3. In all three, the simulator's own rule was wrong.

- In 40032676 and 40033014, all three members got a disk from before a move, within 0.9 s and 0.12 s. The injector waits for the previous
  victim's verification and for its quarantined stores, but not for a store that is missing. Since ee0f12b1, such a member is verified by its
  log while it repairs that store. So the injector deleted the last copy, and the shard rightly stayed unavailable. It now spares a member
  while both of its peers report a damaged store. Withholding the verification instead would stop a group whose primary fails during a repair.
- In 40054722, an old disk held an earlier checkpoint of the same move, which the log did not continue. The node quarantined it as
  incomplete, and `IntactStoreStays` objected. That is now accepted if the node has installed the store twice and its disk was replaced.
