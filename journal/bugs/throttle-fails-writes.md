# A move's throttle made writes fail

**Found by** a run of the hot-shard scenario on 8 cores; an independent model review of the records listed it.

**Symptom.** 1,220 writes of a Java client failed after 10 s during a catch-up.

**Cause.** Players keep writing at their own rate, so each refused write returns. The throttle had no floor and no time limit, and refused a retry as readily as a new write.

**Fix.** The throttle admits a write 3 s after it first refused that request ID, and the move aborts if this makes the throttle ineffective. A load that waits for its replies is still
throttled, and its move completes. A move that may as well stay undone gets no throttle if it catches up within a minute without one, or if it would need to refuse over three quarters of the writes.

**Cost.** A drain to a target that imports more slowly than the players write now aborts and starts again, where it used to complete by failing writes.

**Tests.** `ThrottledMoveTest`, `MoveLivenessTest.slowImportOfAHotShardFailsNoWrite` and `ConvergenceControllerTest.verySlowDrainGetsNoThrottle`.
