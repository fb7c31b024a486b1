package io.shardgate.cli.local;

import io.shardgate.cli.process.Machine;
import io.shardgate.cli.session.AdminSession;
import io.shardgate.cli.text.CliException;
import io.shardgate.cli.text.Output;
import io.shardgate.cli.text.ProgressLine;
import io.shardgate.cli.text.Units;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.transport.Deadline;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/** The layout lists a group before its processes start, so the command that follows an interrupted one completes the same group. */
@Command(
        name = "add-group",
        description = "Start one more group in a local cluster. 'balancer rebalance' gives it shards.")
public final class AddGroupCommand implements Callable<Integer> {
    @Mixin
    private DirectoryOption directory;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            defaultValue = "3m",
            description = "Limit on waiting for the group. Default: ${DEFAULT-VALUE}.")
    private Duration timeout;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        LocalCluster cluster = LocalCluster.openCluster(directory.getPath());
        try (AdminSession session = cluster.openAdminSession(null, null, timeout, ProgressLine.TERMINAL)) {
            if (!cluster.getDirectory().readConfiguration().isInitialized()) {
                throw new CliException(
                        "the cluster in " + directory.getPath() + " is not initialized; run 'cluster up' first");
            }
            List<Integer> groupIds;
            List<String> memberIds;
            try (Closeable _ = cluster.getDirectory().acquireLock()) {
                LaunchConfiguration configuration =
                        addPendingGroup(cluster.getDirectory().readConfiguration());
                ClusterLayout layout = configuration.layout();
                memberIds = ClusterLayout.listMemberIds(layout.countAllGroups() - 1);
                startMembers(cluster, configuration, memberIds);
                groupIds = session.executeCommand(
                                new AdminCommand.AddGroup(memberIds, true, true), AdminResult.GroupAdded.class)
                        .listGroupIds();
                cluster.getDirectory()
                        .writeConfiguration(configuration.withLayout(
                                layout.withAddedGroups(layout.addedGroups().count(), false), configuration.sizing()));
            }
            groupIds.forEach(groupId -> waitUntilHealthy(session, groupId));
            ObjectNode json = createJson(groupIds);
            memberIds.forEach(json.putArray("nodes")::add);
            output.printResult(json, describeGroups(groupIds) + " with " + String.join(", ", memberIds));
        }
        return 0;
    }

    public static ObjectNode createJson(List<Integer> groupIds) {
        ObjectNode json = Output.createObject().put("group", groupIds.getFirst());
        groupIds.forEach(json.putArray("groups")::add);
        return json;
    }

    public static String describeGroups(List<Integer> groupIds) {
        return groupIds.stream()
                .map(String::valueOf)
                .collect(Collectors.joining(", ", groupIds.size() == 1 ? "Added group " : "Added groups ", ""));
    }

    /** The memory is divided anew. A running process keeps its share until its next start. */
    private static LaunchConfiguration addPendingGroup(LaunchConfiguration saved) {
        if (saved.layout().addedGroups().isLastPending()) {
            return saved;
        }
        ClusterLayout layout =
                saved.layout().withAddedGroups(saved.layout().addedGroups().count() + 1, true);
        String memory = saved.settings().get(ClusterRequest.MEMORY_OPTION);
        Long requestedBytes = memory == null ? null : Units.parseSize(memory);
        Machine machine = Machine.detectMachine();
        // The running processes have taken part of the requested memory.
        long availableBytes = Math.max(machine.availableMemoryBytes(), requestedBytes == null ? 0 : requestedBytes);
        return saved.withLayout(
                layout,
                ClusterSizing.computeSizing(
                        layout,
                        new Machine(machine.coreCount(), machine.totalMemoryBytes(), availableBytes),
                        requestedBytes));
    }

    private static void startMembers(LocalCluster cluster, LaunchConfiguration configuration, List<String> memberIds)
            throws IOException {
        Map<String, ProcessHandle> running = cluster.findRunningProcesses();
        List<LocalNode> nodes = configuration.layout().listNodes().stream()
                .filter(node -> memberIds.contains(node.id()) && !running.containsKey(node.id()))
                .toList();
        LocalCluster.requireFreePorts(nodes);
        cluster.getDirectory().writeConfiguration(configuration);
        cluster.startProcesses(nodes, configuration, running);
        nodes.forEach(cluster::waitUntilListening);
    }

    private void waitUntilHealthy(AdminSession session, int groupId) {
        if (!new Deadline(timeout)
                .waitUntil(() -> session.getStatus().groups().stream()
                        .anyMatch(group -> group.groupId() == groupId && group.isHealthy()))) {
            throw new CliException("group %d was added, but is not healthy after %s; see 'status'"
                    .formatted(groupId, Units.formatDuration(timeout)));
        }
    }
}
