package io.shardgate.coordinator.admin;

import io.shardgate.coordinator.membership.GroupSupervisor;
import io.shardgate.coordinator.metadata.FormatRecord;
import io.shardgate.coordinator.runtime.AdminCommandException;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.AdminResult.Done;
import io.shardgate.core.admin.AdminResult.Pending;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.ControlMessage.FormatNotice;
import io.shardgate.core.message.ControlMessage.ProbeOutdatedClients;
import io.shardgate.core.runtime.Peer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the cluster's format level, tells the groups to log it, and refuses processes that do not support it. The level is
 * durable here before any group logs it, and the groups restore it if the metadata is lost.
 */
public final class FormatLevelManager {
    private static final Logger LOGGER = LoggerFactory.getLogger(FormatLevelManager.class);

    /** Above the transport's timeout for unacknowledged data, and a heartbeat's interval. */
    private static final long PROBE_TIMEOUT_MILLIS = 4_500;

    private final CoordinatorContext context;
    private final ClusterState state;
    private final Supplier<List<ElectionCandidate>> candidates;
    private final Map<Peer, Integer> maxLevelsByRouter = new HashMap<>();
    private int level;
    private int durableLevel;
    private long probedAtMillis = CoordinatorContext.NEVER;

    public FormatLevelManager(
            CoordinatorContext context,
            ClusterState state,
            int storedLevel,
            Supplier<List<ElectionCandidate>> candidates) {
        this.context = context;
        this.state = state;
        this.candidates = candidates;
        this.level = storedLevel;
        this.durableLevel = storedLevel;
        if (storedLevel < FormatLevels.MIN_RUNNING) {
            raiseLevel(FormatLevels.MIN_RUNNING, "this release runs at no lower level");
        }
    }

    int getFormatLevel() {
        return durableLevel;
    }

    /** Returns whether a process supports the level. One that does not is told so, and stops. */
    public boolean admitProcess(Peer sender, int maxFormatLevel) {
        if (maxFormatLevel < durableLevel) {
            sender.sendMessage(new FormatNotice(durableLevel));
        }
        return maxFormatLevel >= level;
    }

    public boolean admitRouter(Peer sender, int maxFormatLevel) {
        maxLevelsByRouter.put(sender, maxFormatLevel);
        return admitProcess(sender, maxFormatLevel);
    }

    public void handleDisconnect(Peer peer) {
        maxLevelsByRouter.remove(peer);
    }

    public void handleMemberHeartbeat(Node member) {
        int groupLevel = member.getHeartbeat().formatLevel();
        if (groupLevel > level) {
            FormatLevels.checkSupported(
                    "the group of nodeId=" + member.getId(), groupLevel, context.getMaxFormatLevel());
            raiseLevel(groupLevel, "nodeId=" + member.getId() + " has logged it");
        } else if (groupLevel < durableLevel && member.getHeartbeat().isServing()) {
            member.sendMessage(new FormatNotice(durableLevel));
        }
    }

    /** A new cluster has no earlier release to return to, so it starts at the highest level if its running processes allow that. */
    void chooseInitialLevel() {
        if (!state.isInitialized()
                && level < context.getMaxFormatLevel()
                && listOutdatedProcesses().isEmpty()) {
            raiseLevel(context.getMaxFormatLevel(), "the cluster is new");
        }
    }

    AdminResult upgradeCluster() throws AdminCommandException {
        List<String> outdated = listOutdatedProcesses();
        int targetLevel = findHighestSupportedLevel();
        if (level < targetLevel) {
            List<String> missing = listMissingProcesses();
            if (!outdated.isEmpty()) {
                if (streamSupportedLevels().allMatch(maxLevel -> maxLevel == targetLevel) && !probeOutdatedClients()) {
                    return new Pending("checking whether " + outdated.getFirst() + " still run");
                }
                throw new AdminCommandException(
                        "formatLevel=" + targetLevel + " needs a later release on " + String.join(", ", outdated));
            } else if (!missing.isEmpty()) {
                return new Pending("every member and coordinator must be running, but these are not: "
                        + String.join(", ", missing));
            } else if (context.getMillis() < GroupSupervisor.ROUTER_DISCOVERY_MILLIS) {
                return new Pending("the routers are still connecting to the newly elected coordinator");
            }
            raiseLevel(targetLevel, "requested by an operator");
        }
        for (Group group : state.getGroups().values()) {
            Node primary = group.findServingPrimary();
            int groupLevel = primary == null
                    ? FormatLevels.MIN_SUPPORTED
                    : primary.getHeartbeat().formatLevel();
            if (state.isInitialized() && groupLevel < level) {
                return new Pending("groupId=" + group.id + " has not reported formatLevel=" + level);
            }
        }
        return new Done("The cluster is at format level " + level);
    }

    /** An idle connection outlasts a host that has lost power. Returns true once the probes have had the time to close such connections. */
    private boolean probeOutdatedClients() {
        if (context.getMillis() - probedAtMillis > 2 * PROBE_TIMEOUT_MILLIS) {
            probedAtMillis = context.getMillis();
            context.probeOutdatedClients();
            listRunningNodes().forEach(node -> node.sendMessage(new ProbeOutdatedClients()));
        }
        return context.getMillis() - probedAtMillis >= PROBE_TIMEOUT_MILLIS;
    }

    private void raiseLevel(int newLevel, String reason) {
        LOGGER.info("raising formatLevel from {} to {}: {}", level, newLevel, reason);
        level = newLevel;
        context.writer.putEntry(new FormatRecord(newLevel));
        context.writer.setFormatLevel(newLevel);
        context.writer.runWhenDurable(() -> {
            durableLevel = newLevel;
            state.recoveryRecords.setDurableFormatLevel(newLevel);
        });
    }

    /** Includes the other processes, so that an outdated elected coordinator does not call its own level current. */
    private int findHighestSupportedLevel() {
        return streamSupportedLevels().max().orElseThrow();
    }

    /** Returns the newest level of each coordinator and storage node. */
    private IntStream streamSupportedLevels() {
        return Stream.of(
                        IntStream.of(context.getMaxFormatLevel()),
                        candidates.get().stream().mapToInt(ElectionCandidate::maxFormatLevel),
                        listRunningNodes().mapToInt(node -> node.getHeartbeat().maxFormatLevel()))
                .flatMapToInt(levels -> levels);
    }

    private List<String> listOutdatedProcesses() {
        int targetLevel = findHighestSupportedLevel();
        Set<String> names = new TreeSet<>();
        if (context.getMaxFormatLevel() < targetLevel) {
            names.add(context.settings.nodeId());
        }
        candidates.get().stream()
                .filter(candidate -> candidate.maxFormatLevel() < targetLevel)
                .forEach(candidate -> names.add(candidate.nodeId()));
        listRunningNodes()
                .filter(node -> node.getHeartbeat().maxFormatLevel() < targetLevel)
                .forEach(node -> names.add(node.getId()));
        long routerConnectionCount = maxLevelsByRouter.values().stream()
                .filter(maxLevel -> maxLevel < targetLevel)
                .count();
        if (routerConnectionCount > 0) {
            names.add("the routers of " + routerConnectionCount + " connections");
        }
        return names.isEmpty() ? listOutdatedClients(targetLevel) : List.copyOf(names);
    }

    /** Finds the routers that have not subscribed, because they are paused or cannot reach this coordinator. */
    private List<String> listOutdatedClients(int targetLevel) {
        Stream<String> serverIds = Stream.concat(
                Stream.of(context.settings.nodeId()).filter(_ -> context.getCommonFormatLevel() < targetLevel),
                listRunningNodes()
                        .filter(node -> node.getHeartbeat().commonFormatLevel() != 0
                                && node.getHeartbeat().commonFormatLevel() < targetLevel)
                        .map(Node::getId));
        return serverIds
                .limit(1)
                .map(nodeId -> "the routers that are connected to " + nodeId)
                .toList();
    }

    /** A stopped process may start again with any release, whatever it reported before. */
    private List<String> listMissingProcesses() {
        List<String> names = new ArrayList<>();
        state.getGroups().values().forEach(group -> names.addAll(group.listMemberIds()));
        listRunningNodes().forEach(node -> names.remove(node.getId()));
        long missingCoordinatorCount = context.coordinatorCount
                - candidates.get().stream()
                        .map(ElectionCandidate::nodeId)
                        .distinct()
                        .count();
        if (missingCoordinatorCount > 0) {
            names.add(missingCoordinatorCount + " of " + context.coordinatorCount + " coordinators");
        }
        return names;
    }

    private Stream<Node> listRunningNodes() {
        return state.getNodes().values().stream()
                .filter(node -> node.isRunning() && node.getRefusalReason().isEmpty());
    }
}
