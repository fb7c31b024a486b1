package io.shardgate.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.shardgate.coordinator.runtime.PlacementSettings;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.ClusterStatus.GroupStatus;
import io.shardgate.core.disk.CorruptionException;
import io.shardgate.core.disk.Quarantine;
import io.shardgate.core.file.ContinuityDirectory;
import io.shardgate.core.message.AdminMessage.AdminReply;
import io.shardgate.core.message.AdminMessage.AdminRequest;
import io.shardgate.core.message.RelayMessage.RouteProbe;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.core.message.TimingMessage.Ping;
import io.shardgate.core.topology.Location;
import io.shardgate.disk.DiskSettings;
import io.shardgate.disk.FileDisk;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.testing.ExpectedFailure;
import io.shardgate.transport.AdminClient;
import io.shardgate.transport.HandshakeException;
import io.shardgate.transport.HostPort;
import io.shardgate.transport.IoBackend;
import io.shardgate.transport.Ports;
import io.shardgate.transport.security.Secret;
import io.shardgate.transport.security.SecuritySettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;

/** Runs a coordinator, a group and a router in this JVM, with all three secrets. */
class InProcessClusterTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final List<String> STORAGE_IDS = List.of("storage-0", "storage-1", "storage-2");
    private static final List<String> NODE_IDS =
            List.of("coordinator", "router", "storage-0", "storage-1", "storage-2");
    private static final String ACCEPTANCE_DESCRIPTION = "the node's answer to the isolated router";
    private static final int PORTS_PER_PROCESS = 6;
    private static final SecuritySettings SECURITY = new SecuritySettings(
            new Secret("client", "test"), new Secret("admin", "test"), new Secret("cluster", "test"), null);

    private final int basePort = Ports.reserveRange(NODE_IDS.size() * PORTS_PER_PROCESS);
    private final Map<String, StorageProcess> storageProcesses = new HashMap<>();
    private AdminClient adminClient = new AdminClient(SECURITY);
    private ContinuityDirectory continuityDirectory = ContinuityDirectory.DEFAULT;
    private CoordinatorProcess coordinator;
    private RouterProcess router;

    /** Until it has executed an admin command. It announces its ensemble before its election. */
    private volatile boolean isCoordinatorStarting;

    @TempDir
    Path directory;

    @BeforeEach
    void startCluster() {
        startCoordinator();
        router = RouterProcess.startProcess(
                new RouterProcessSettings(
                        createSettings("router"), 2, TIMEOUT, Duration.ZERO, false, true, false, null),
                directory.resolve("router"));
        STORAGE_IDS.forEach(this::startStorage);
        runCommand(new AdminCommand.AddGroup(STORAGE_IDS, true));
        runCommand(new AdminCommand.InitCluster(2));
        waitUntilHealthy();
        try (Jedis client = connectClient()) {
            client.set("gold", "100");
        }
    }

    @AfterEach
    void stopCluster() {
        router.close();
        storageProcesses
                .values()
                .forEach(process -> process.handleFailure(new IllegalStateException("skips the handover")));
        storageProcesses.values().forEach(StorageProcess::close);
        coordinator.close();
        adminClient.close();
        assertThat(List.of(router.getFailure(), coordinator.getFailure()))
                .allSatisfy(failure -> assertThat(failure).isNotDone());
    }

    @Test
    void primaryHandsOverBeforeItCloses() {
        String primaryId = getGroup().primary();
        storageProcesses.remove(primaryId).close();
        assertThat(getGroup().primary()).isNotEqualTo(primaryId);
        try (Jedis client = connectClient()) {
            assertThat(client.incr("gold")).isEqualTo(101);
        }
    }

    @Test
    void restartsAsBlankMemberAfterCorruption() throws IOException {
        String nodeId = getGroup().asyncFollower();
        storageProcesses.remove(nodeId).close();
        try (Stream<Path> files = Files.walk(directory.resolve(nodeId))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                Files.writeString(file, "damaged");
            }
        }
        startStorage(nodeId);
        assertThat(directory.resolve(nodeId).resolve("quarantine-000001-node")).isDirectory();
        waitUntilHealthy();

        storageProcesses
                .get(nodeId)
                .handleFailure(new CompletionException(new CorruptionException("checksum mismatch")));
        await().atMost(TIMEOUT)
                .until(() -> Files.exists(directory.resolve(nodeId).resolve("quarantine-000002-node")));
        waitUntilHealthy();
        runCommand(new AdminCommand.SwitchPrimary(0, nodeId));
        try (Jedis client = connectClient()) {
            assertThat(client.incr("gold")).isEqualTo(101);
        }
        assertThat(storageProcesses.get(nodeId).getFailure()).isNotDone();
    }

    @Test
    void quarantineOfANodeWithUnreadableLineageHasDifferentContent() throws IOException {
        String nodeId = getGroup().asyncFollower();
        storageProcesses.remove(nodeId).close();
        try (FileDisk disk = openDisk(nodeId)) {
            disk.writeStateFile("lineage", new byte[1]);
        }
        try (DirectoryStream<Path> files =
                Files.newDirectoryStream(directory.resolve(nodeId).resolve("live/state"), "lineage*")) {
            for (Path file : files) {
                Files.writeString(file, "damaged");
            }
        }

        startStorage(nodeId);

        assertThat(directory.resolve(nodeId).resolve("quarantine-000001-node/REASON"))
                .content()
                .startsWith(Quarantine.DIFFERENT_CONTENT);
    }

    @Test
    void salvageFindsANewShardInTheSavedState() {
        String nodeId = getGroup().primary();
        Path copy = directory.resolve("copy/live/state");
        openDisk("copy").close();

        await("the saved state of a new shard")
                .atMost(Duration.ofSeconds(5))
                .ignoreExceptionsInstanceOf(IOException.class)
                .untilAsserted(() -> {
                    try (DirectoryStream<Path> files = Files.newDirectoryStream(
                            directory.resolve(nodeId).resolve("live/state"), "{member,group}*")) {
                        for (Path file : files) {
                            Files.write(copy.resolve(file.getFileName()), Files.readAllBytes(file));
                        }
                    }
                    try (FileDisk disk = openDisk("copy")) {
                        assertThat(SalvageSource.readSource(directory.resolve("copy"), disk, 1)
                                        .history()
                                        .storeId()
                                        .shardId())
                                .isEqualTo(1);
                    }
                });
    }

    @Test
    void nodeOnAFullVolumeSurvivesASlowClose() {
        StorageProcess process = storageProcesses.get(getGroup().asyncFollower());
        CountDownLatch closeLatch = new CountDownLatch(1);
        AutoCloseable slowResource = () -> {
            Thread.sleep(Duration.ofSeconds(8));
            closeLatch.countDown();
        };
        AutoCloseable _ = process.addResource(slowResource);

        process.handleFailure(new IOException("No space left on device"));

        await().atMost(TIMEOUT).until(() -> closeLatch.getCount() == 0);
        assertThat(process.getFailure()).as("the failure after a slow close").isNotDone();
    }

    @Test
    void nodeRestartsThreeTimesInARowBeforeAFullVolumeStopsIt() {
        StorageProcess process = storageProcesses.get(getGroup().asyncFollower());
        for (int overflowCount = 1; overflowCount <= 4; overflowCount++) {
            CountDownLatch closeLatch = new CountDownLatch(1);
            AutoCloseable _ = process.<AutoCloseable>addResource(closeLatch::countDown);

            process.handleFailure(new IOException("No space left on device"));

            await().atMost(TIMEOUT)
                    .until(() ->
                            closeLatch.getCount() == 0 || process.getFailure().isDone());
            // This call waits for the restart, which holds the monitor of the process.
            assertThat(process.isClosed()).isFalse();
            assertThat(process.getFailure().isDone())
                    .as("the failure at overflowCount=%d", overflowCount)
                    .isEqualTo(overflowCount == 4);
        }
    }

    private FileDisk openDisk(String nodeId) {
        return FileDisk.openDisk(new DiskSettings(directory.resolve(nodeId), 32 << 20, nodeId, "unused:1"));
    }

    /** Every member meets the same defect, so a quarantine would leave the group without data. */
    @Test
    void brokenInvariantStopsTheProcessAndQuarantinesNothing() throws IOException {
        GroupStatus group = getGroup();
        storageProcesses
                .values()
                .forEach(process -> process.handleFailure(new IllegalStateException("skips the handover")));
        // The followers stop first, so that no later term replaces the entry.
        Stream.of(group.syncFollower(), group.asyncFollower(), group.primary())
                .map(storageProcesses::get)
                .forEach(StorageProcess::close);
        try (FileDisk disk = openDisk(group.primary())) {
            // The entry has valid checksums, but its sequence does not continue the shard.
            disk.openLog()
                    .appendEntries(
                            List.of(new LogEntry(group.term(), new ShardWrite(0, 1_000, List.of()).encodePayload())));
        }

        // One follower stays down until the failure, because the two could begin a term without the entry.
        Stream.of(group.syncFollower(), group.primary()).forEach(this::startStorage);

        assertThat(storageProcesses.get(group.primary()).getFailure())
                .succeedsWithin(TIMEOUT, InstanceOfAssertFactories.THROWABLE)
                .hasStackTraceContaining("sequence=1000");
        startStorage(group.asyncFollower());
        for (String nodeId : STORAGE_IDS) {
            assertThat(directory.resolve(nodeId)).isDirectoryNotContaining("glob:**/quarantine-*");
            try (Stream<Path> stores = Files.list(directory.resolve(nodeId).resolve("live/stores"))) {
                assertThat(stores).hasSize(2);
            }
        }
    }

    @Test
    void releasesResourcesAfterFailedStartAndReportsOtherFailures() throws IOException {
        String nodeId = getGroup().asyncFollower();
        storageProcesses.remove(nodeId).close();
        try (ServerSocket occupant = new ServerSocket(getAddress(nodeId).port(), 1, InetAddress.getLoopbackAddress())) {
            assertThatThrownBy(() -> startStorage(nodeId)).hasMessageContaining(":" + occupant.getLocalPort());
        }
        startStorage(nodeId);
        Throwable failure = new UncheckedIOException(new IOException("Input/output error"));
        storageProcesses.get(nodeId).handleFailure(failure);
        assertThat(storageProcesses.get(nodeId).getFailure()).isCompletedWithValue(failure);
    }

    @Test
    void refusesSecondCoordinatorOnTheSameDirectory() {
        router.close();
        CoordinatorProcessSettings settings = new CoordinatorProcessSettings(
                createSettings("router"), directory.resolve("coordinator"), null, PlacementSettings.DEFAULT);

        assertThatThrownBy(() -> CoordinatorProcess.startProcess(settings)).hasMessageContaining("is in use");
    }

    @Test
    void restartedNodeAcceptsARouterThatKnowsOnlyAFormerCoordinatorProcess() {
        assertIsolatedRouterIsAccepted(ContinuityDirectory.DEFAULT);
    }

    /** A copy of the node has the same input, and must refuse that router. */
    @Test
    @ExpectedFailure(ACCEPTANCE_DESCRIPTION)
    void rebootedNodeAcceptsARouterThatKnowsOnlyAFormerCoordinatorProcess() {
        assertIsolatedRouterIsAccepted(new ContinuityDirectory(directory.resolve("empty-continuity")));
    }

    private void assertIsolatedRouterIsAccepted(ContinuityDirectory laterDirectory) {
        String nodeId = getGroup().asyncFollower();
        try (ProbeClient client = new ProbeClient(createSettings("router"))) {
            assertThat(client.isAnswered(
                            environment -> environment.getCoordinatorPeer(
                                    getAddress("coordinator").toString()),
                            new RouteProbe("probe", 1)))
                    .isTrue();
            coordinator.close();
            // The former client may notice the closed connection only after it has sent the next request.
            adminClient.close();
            startCoordinator();
            adminClient = new AdminClient(SECURITY);
            storageProcesses.remove(nodeId).close();
            continuityDirectory = laterDirectory;
            startStorage(nodeId);
            waitUntilHealthy();

            assertThat(client.isAnswered(
                            environment -> environment.getPeer(
                                    nodeId, getAddress(nodeId).toString()),
                            new Ping(1)))
                    .as(ACCEPTANCE_DESCRIPTION)
                    .isTrue();
        }
    }

    private void startCoordinator() {
        isCoordinatorStarting = true;
        coordinator = CoordinatorProcess.startProcess(new CoordinatorProcessSettings(
                createSettings("coordinator"), directory.resolve("coordinator"), null, PlacementSettings.DEFAULT));
    }

    private void startStorage(String nodeId) {
        storageProcesses.put(
                nodeId,
                StorageProcess.startProcess(new StorageProcessSettings(
                        createSettings(nodeId), directory.resolve(nodeId), Duration.ofHours(1), false)));
    }

    private HostPort getAddress(String nodeId) {
        return new HostPort("127.0.0.1", basePort + PORTS_PER_PROCESS * NODE_IDS.indexOf(nodeId));
    }

    private ProcessSettings createSettings(String nodeId) {
        return new ProcessSettings(
                nodeId,
                getAddress(nodeId),
                getAddress(nodeId),
                List.of(getAddress("coordinator").toString()),
                ProcessSettings.MINIMUM_MEMORY_BYTES,
                SECURITY,
                IoBackend.detectDefault(),
                Duration.ZERO,
                Location.UNKNOWN,
                false,
                continuityDirectory);
    }

    private Jedis connectClient() {
        Jedis client = new Jedis("127.0.0.1", getAddress("router").port(), (int) TIMEOUT.toMillis());
        client.auth("client");
        return client;
    }

    private AdminResult runCommand(AdminCommand command) {
        AdminRequest request = new AdminRequest(ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE), command);
        AdminResult result = await().atMost(TIMEOUT)
                .pollDelay(Duration.ZERO)
                // A starting coordinator closes its accepted connections in NettyEnvironment.announceCoordinators.
                // As the CLI does, this resends the request with its ID after any failure but a refused handshake.
                .ignoreExceptionsMatching(exception -> isCoordinatorStarting
                        && exception instanceof IOException
                        && !(exception instanceof HandshakeException))
                .until(
                        () -> ((AdminReply) adminClient.sendRequest(
                                        getAddress("coordinator").toString(), request, TIMEOUT))
                                .result(),
                        reply -> !(reply instanceof AdminResult.Pending || reply instanceof AdminResult.NotElected));
        isCoordinatorStarting = false;
        assertThat(result).isNotInstanceOf(AdminResult.Failed.class);
        return result;
    }

    private GroupStatus getGroup() {
        return ((AdminResult.Status) runCommand(new AdminCommand.GetStatus()))
                .status()
                .groups()
                .getFirst();
    }

    /** The coordinator's view may predate a restart, so the group must stay healthy for several heartbeats. */
    private void waitUntilHealthy() {
        await().atMost(TIMEOUT).during(Duration.ofMillis(500)).until(this::getGroup, GroupStatus::isHealthy);
    }
}
