package io.shardgate.cli.local;

import io.shardgate.cli.process.Role;
import io.shardgate.cli.session.AdminSession;
import io.shardgate.cli.text.CliException;
import io.shardgate.cli.text.ProgressLine;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.topology.MemberIds;
import io.shardgate.server.LearnedCoordinators;
import io.shardgate.server.RecordedCoordinators;
import io.shardgate.server.restore.DirectoryRestore;
import io.shardgate.transport.CoordinatorDirectory;
import io.shardgate.transport.Deadline;
import io.shardgate.transport.Ports;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Starts and stops the processes of a cluster on this machine. */
public final class LocalCluster {
    private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration LISTEN_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(3);
    private static final int MIN_CONCURRENT_START_COUNT = 12;

    private final ClusterDirectory directory;
    private final NodeProcesses processes;
    private final Map<LocalNode, Process> startedProcesses = new LinkedHashMap<>();
    private volatile boolean isStopRequested;
    private volatile boolean isLaunched;

    LocalCluster(ClusterDirectory directory) {
        this.directory = directory;
        try {
            processes = new NodeProcesses(directory);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    public static LocalCluster openCluster(Path directory) {
        return new LocalCluster(ClusterDirectory.openDirectory(directory));
    }

    ClusterDirectory getDirectory() {
        return directory;
    }

    public List<LocalNode> listNodes() {
        return directory.readConfiguration().layout().listNodes();
    }

    public Map<String, ProcessHandle> findRunningProcesses() {
        return processes.findRunningProcesses();
    }

    /** A null file stands for the one that {@code cluster up} was given. */
    public AdminSession openAdminSession(
            @Nullable Path adminSecretFile, @Nullable Path caFile, @Nullable Duration timeout, ProgressLine progress) {
        LaunchConfiguration configuration = directory.readConfiguration();
        if (findRunningProcesses().isEmpty()) {
            throw new CliException(
                    "the cluster in " + directory.getRoot() + " is not running; start it with 'cluster up'");
        }
        return new AdminSession(
                CoordinatorDirectory.createInMemory(configuration.layout().listAddresses(Role.COORDINATOR)),
                ForwardedSettings.loadAdminSecurity(configuration.settings(), adminSecretFile, caFile),
                timeout,
                progress);
    }

    /** Creates or updates the launch configuration, and starts every stopped process. */
    synchronized LaunchConfiguration startCluster(ClusterRequest request) throws IOException {
        try (Closeable _ = directory.acquireLock()) {
            Map<String, ProcessHandle> running = findRunningProcesses();
            LaunchConfiguration configuration = request.resolveConfiguration(
                    directory.hasCluster() ? directory.readConfiguration() : null, !running.isEmpty());
            List<LocalNode> stoppedNodes = configuration.layout().listNodes().stream()
                    .filter(node -> !running.containsKey(node.id()))
                    .sorted(Comparator.comparing(LocalNode::role))
                    .toList();
            requireFreePorts(stoppedNodes);
            if (!request.isRestored()) {
                new LocalRestore(directory).prepareOrdinaryStart();
            }
            if (request.adoptsCoordinators() && !request.isRestored()) {
                adoptCoordinators(stoppedNodes, configuration.layout());
            }
            directory.writeConfiguration(configuration);
            isLaunched = true;
            if (request.isRestored()) {
                restoreBackup(configuration, running, request.isIncompleteAllowed());
            }
            startProcesses(
                    stoppedNodes.stream()
                            .filter(node -> !running.containsKey(node.id()))
                            .toList(),
                    configuration,
                    running);
            return configuration;
        }
    }

    private void restoreBackup(
            LaunchConfiguration configuration, Map<String, ProcessHandle> running, boolean isIncompleteAllowed)
            throws IOException {
        List<LocalNode> coordinators = configuration.layout().listNodes().stream()
                .filter(node -> node.role() == Role.COORDINATOR)
                .toList();
        LocalRestore files = new LocalRestore(directory);
        ProgressLine.TERMINAL.showText("Verifying the backup");
        DirectoryRestore restore = files.prepareRestore(coordinators, isIncompleteAllowed);
        startProcesses(coordinators, configuration, running);
        coordinators.forEach(this::waitUntilListening);
        try (AdminSession session = openAdminSession(null, null, LISTEN_TIMEOUT, ProgressLine.TERMINAL)) {
            restore.assignClusterId(session.executeCommand(restore.createCommand(), AdminResult.Restored.class)
                    .clusterId());
        }
        files.finishRestore();
    }

    private void adoptCoordinators(List<LocalNode> nodes, ClusterLayout layout) {
        List<String> addresses = layout.listAddresses(Role.COORDINATOR);
        for (LocalNode node : nodes) {
            if (node.role() != Role.ROUTER) {
                new RecordedCoordinators(directory.getDataDirectory(node), addresses, null).adoptAddresses();
                LearnedCoordinators.locateInDataDirectory(
                                directory.getDataDirectory(node), node.getAddress(), addresses)
                        .recordAdoption(true);
            }
        }
    }

    /** Sends SIGKILL, and returns once the process has exited. */
    public void killNode(String nodeId) {
        ProcessHandle process = findRunningProcesses().get(MemberIds.guessProcessId(nodeId));
        if (process == null) {
            throw new CliException(nodeId + " is not running");
        }
        process.destroyForcibly();
        if (!new Deadline(LISTEN_TIMEOUT).waitUntil(() -> !NodeProcesses.isRunning(process))) {
            throw new CliException(nodeId + " survived SIGKILL with pid " + process.pid());
        }
    }

    /** Returns the process that has {@code nodeId}, or hosts that member. */
    public LocalNode getNode(String nodeId) {
        return listNodes().stream()
                .filter(candidate -> candidate.id().equals(MemberIds.guessProcessId(nodeId)))
                .findFirst()
                .orElseThrow(() -> new CliException("the cluster has no node '" + nodeId + "'; see cluster.json"));
    }

    /** Returns once the process has opened its data directory and listens for other processes or clients. */
    public synchronized long startNode(String nodeId) throws IOException {
        LocalNode node = getNode(nodeId);
        try (Closeable _ = directory.acquireLock()) {
            Map<String, ProcessHandle> running = findRunningProcesses();
            ProcessHandle existing = running.get(node.id());
            if (existing != null) {
                throw new CliException(nodeId + " is already running with pid " + existing.pid());
            }
            // A node of a copied directory would otherwise join the original cluster, which runs on the same ports.
            requireFreePorts(running.isEmpty() ? listNodes() : List.of(node));
            new LocalRestore(directory).prepareOrdinaryStart();
            startProcesses(List.of(node), directory.readConfiguration(), running);
        }
        waitUntilListening(node);
        // The HTTP port opens before the data directory does.
        ClusterReadiness readiness = new ClusterReadiness(this, directory.readConfiguration(), LISTEN_TIMEOUT);
        boolean isStarted = new Deadline(LISTEN_TIMEOUT).waitUntil(() -> {
            checkStartedProcesses();
            return readiness.findHttpProblem(node, "/started").isEmpty();
        });
        if (!isStarted) {
            throw new CliException("%s is still starting after %d s; see %s"
                    .formatted(nodeId, LISTEN_TIMEOUT.toSeconds(), directory.getLogFile(node)));
        }
        return Objects.requireNonNull(startedProcesses.get(node)).pid();
    }

    /**
     * Lets the routers finish their requests, and then kills the other processes: they recover from any crash, and a
     * graceful stop would only hand each primary's role to a member that is stopping too.
     *
     * @return the number of stopped processes
     */
    public int stopCluster() throws IOException {
        isStopRequested = true;
        synchronized (this) {
            try (Closeable _ = directory.acquireLock()) {
                Map<String, ProcessHandle> running = findRunningProcesses();
                startedProcesses.forEach((node, process) -> running.putIfAbsent(node.id(), process.toHandle()));
                if (running.isEmpty()) {
                    return 0;
                }
                List<ProcessHandle> routers = new ArrayList<>();
                running.forEach((nodeId, process) -> {
                    if (nodeId.startsWith(Role.ROUTER.getCommandName()) && process.destroy()) {
                        routers.add(process);
                    }
                });
                new Deadline(EXIT_TIMEOUT).waitUntil(() -> routers.stream().noneMatch(NodeProcesses::isRunning));
                running.values().forEach(ProcessHandle::destroyForcibly);
                if (!NodeProcesses.waitForExit(running.values(), EXIT_TIMEOUT)
                        && !new Deadline(LISTEN_TIMEOUT)
                                .waitUntil(() -> findRunningProcesses().isEmpty())) {
                    throw new CliException("these processes survived SIGKILL: " + findRunningProcesses());
                }
                return running.size();
            }
        }
    }

    synchronized void markInitialized() throws IOException {
        try (Closeable _ = directory.acquireLock()) {
            directory.writeConfiguration(directory.readConfiguration().markInitialized());
        }
    }

    /** Returns whether {@link #startCluster} has accepted its request. */
    boolean isLaunched() {
        return isLaunched;
    }

    /** Throws if a process that this command started has exited. */
    synchronized void checkStartedProcesses() {
        if (isStopRequested) {
            throw new CliException("the cluster was stopped while it was starting");
        }
        startedProcesses.forEach((node, process) -> {
            if (!process.isAlive()) {
                throw new CliException(processes.describeExit(node, process));
            }
        });
    }

    void waitUntilListening(LocalNode node) {
        boolean isListening = new Deadline(LISTEN_TIMEOUT).waitUntil(() -> {
            checkStartedProcesses();
            return Ports.isListening(node.getHttpPort());
        });
        if (!isListening) {
            throw new CliException("%s does not listen on port %d after %d s; see %s"
                    .formatted(node.id(), node.getHttpPort(), LISTEN_TIMEOUT.toSeconds(), directory.getLogFile(node)));
        }
    }

    /** Limits the JVMs that are starting at once, so that those already running are not starved into timeouts. */
    void startProcesses(List<LocalNode> nodes, LaunchConfiguration configuration, Map<String, ProcessHandle> running)
            throws IOException {
        int concurrentCount =
                Math.max(MIN_CONCURRENT_START_COUNT, Runtime.getRuntime().availableProcessors());
        ForwardedSettings settings = new ForwardedSettings(configuration.settings());
        try {
            for (int index = 0; index < nodes.size(); index++) {
                if (index >= concurrentCount) {
                    waitUntilListening(nodes.get(index - concurrentCount));
                }
                LocalNode node = nodes.get(index);
                ProgressLine.TERMINAL.showText("Starting process " + (index + 1) + " of " + nodes.size());
                Process process = processes.startProcess(node, configuration, settings.listArguments(node.role()));
                startedProcesses.put(node, process);
                running.put(node.id(), process.toHandle());
            }
        } finally {
            ProgressLine.TERMINAL.eraseLine();
            directory.writeProcessList(configuration.layout().listNodes(), running);
        }
    }

    /** A process that was just killed can hold its ports while the kernel frees its memory. */
    static void requireFreePorts(List<LocalNode> nodes) {
        Deadline deadline = new Deadline(PORT_RELEASE_TIMEOUT);
        for (LocalNode node : nodes) {
            for (int offset = 0; offset < node.portCount(); offset++) {
                int port = node.port() + offset;
                if (!deadline.waitUntil(() -> Ports.isFree(port))) {
                    throw new CliException(
                            "port %d, which %s needs, is in use or not permitted; free it, or create the cluster with another --base-port"
                                    .formatted(port, node.id()));
                }
            }
        }
    }
}
