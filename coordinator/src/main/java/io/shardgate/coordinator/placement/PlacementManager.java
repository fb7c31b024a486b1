package io.shardgate.coordinator.placement;

import io.shardgate.coordinator.membership.GroupSupervisors;
import io.shardgate.coordinator.membership.PlacementPolicy;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.core.admin.PlacementStatus;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Periodically replaces members and spreads primaries, and reports what it did and what waits. */
public final class PlacementManager {
    private static final Logger LOGGER = LoggerFactory.getLogger(PlacementManager.class);

    /** Delays are counted in ticks, so the time for which the coordinator was paused does not count. */
    public static final long TICK_MILLIS = 250;

    private static final int MAX_RECENT_ACTION_COUNT = 8;

    private final CoordinatorContext context;
    private final ClusterState state;
    private final MemberOutages outages;
    private final SpareReplacer replacer;
    private final PrimarySpreader spreader;
    private final List<String> recentActions = new ArrayList<>();

    public PlacementManager(
            CoordinatorContext context, ClusterState state, GroupSupervisors supervisors, NodeReplacer nodeReplacer) {
        this.context = context;
        this.state = state;
        outages = new MemberOutages(state);
        replacer = new SpareReplacer(context, state, nodeReplacer, outages, this::recordAction);
        spreader = new PrimarySpreader(context, state, supervisors, this::recordAction);
    }

    public PlacementStatus getStatus() {
        return new PlacementStatus(
                replacer.listSpares().stream().map(Node::getId).toList(),
                List.copyOf(recentActions),
                spreader.getSummary());
    }

    public List<String> listProblems() {
        List<String> problems = new ArrayList<>(replacer.listWaitReasons());
        for (Group group : state.getGroups().values()) {
            PlacementPolicy.findZoneProblem(group)
                    .ifPresent(problem -> problems.add("group " + group.id + ": " + problem));
        }
        return problems;
    }

    public void handleTick() {
        if (state.isInitialized()) {
            outages.updateOutages(TICK_MILLIS);
            replacer.replaceMembers();
            spreader.spreadPrimaries(TICK_MILLIS);
        }
    }

    private void recordAction(String description) {
        LOGGER.info("{}", description);
        recentActions.add(Instant.ofEpochMilli(context.getWallClockMillis()).truncatedTo(ChronoUnit.SECONDS) + ": "
                + description);
        if (recentActions.size() > MAX_RECENT_ACTION_COUNT) {
            recentActions.removeFirst();
        }
    }
}
