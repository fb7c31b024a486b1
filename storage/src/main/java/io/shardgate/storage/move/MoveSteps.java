package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;

import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.topology.MovePlan;
import io.shardgate.storage.runtime.NodeContext;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The step that one primary has reached in a move. A transition is checked at once and logged later, because logging
 * would lengthen the freeze.
 */
final class MoveSteps<S extends Enum<S> & MoveSteps.Step<S>> {
    private static final Logger LOGGER = LoggerFactory.getLogger(MoveSteps.class);

    /** Twice the default freeze budget. */
    private static final long LOG_DELAY_NANOS = 100 * MILLISECOND;

    interface Step<S> {
        boolean canFollow(S previous);
    }

    private record Transition(Enum<?> step, String reason, long timeNanos) {}

    private final NodeContext context;
    private final MovePlan plan;
    private final CoalescedTask logTask;
    private final List<Transition> unloggedTransitions = new ArrayList<>();
    private S step;

    MoveSteps(NodeContext context, MovePlan plan, S initialStep) {
        this.context = context;
        this.plan = plan;
        this.step = initialStep;
        this.logTask = new CoalescedTask(context.environment(), this::logTransitions);
        recordTransition("this is the group's committed state");
    }

    S getStep() {
        return step;
    }

    void transitionTo(S next, String reason) {
        if (!next.canFollow(step)) {
            throw new IllegalStateException("moveId=" + plan.moveId() + " of shardId=" + plan.shardId()
                    + " cannot go from step=" + step + " to step=" + next + ": " + reason);
        }
        step = next;
        recordTransition(reason);
    }

    private void recordTransition(String reason) {
        unloggedTransitions.add(new Transition(step, reason, context.getNanoTime()));
        logTask.scheduleRun(LOG_DELAY_NANOS);
    }

    private void logTransitions() {
        long nowNanos = context.getNanoTime();
        long remainingNanos = unloggedTransitions.getLast().timeNanos() + LOG_DELAY_NANOS - nowNanos;
        if (remainingNanos > 0) {
            logTask.scheduleRun(remainingNanos);
            return;
        }
        for (Transition transition : unloggedTransitions) {
            LOGGER.info(
                    "moveId={} of shardId={} reached step={} {} ms ago: {}",
                    plan.moveId(),
                    plan.shardId(),
                    transition.step(),
                    (nowNanos - transition.timeNanos()) / MILLISECOND,
                    transition.reason());
        }
        unloggedTransitions.clear();
    }
}
