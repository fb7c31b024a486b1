package io.shardgate.acceptance.operations;

import static io.shardgate.acceptance.fixture.ClusterFixture.HOST;
import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.CommandResult;
import io.shardgate.acceptance.fixture.RunningCommand;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.resps.ScanResult;
import redis.clients.jedis.util.JedisClusterCRC16;

/** An import or export that meets a fault has the right result, or fails. */
class TransferFaultTest {
    /** More than three pages of a scan. */
    private static final int KEY_COUNT = 3_500;

    /** Exceeds the interval at which a transfer saves its position. */
    private static final long SAVE_DELAY_MILLIS = 2_100;

    private static ClusterFixture cluster;
    private static Jedis jedis;
    private static int routerPort;

    @TempDir
    private Path directory;

    private ValkeyServer valkey;
    private Jedis source;

    @BeforeAll
    static void startCluster() {
        cluster = ClusterFixture.startCluster(1, 1, 2);
        cluster.runCommand("split", "--shard", 1).assertSuccess();
        jedis = cluster.connectJedis(0);
        routerPort = cluster.getRouterPort(0);
    }

    @AfterAll
    static void stopCluster() {
        jedis.close();
        cluster.close();
    }

    @BeforeEach
    void startSource() throws IOException {
        valkey = new ValkeyServer(directory);
        source = valkey.getClient();
        deleteKeys(0);
    }

    @AfterEach
    void stopSource() {
        valkey.close();
    }

    @Test
    void abandonedWriteHasNoEffectAfterItsRepetition() throws Exception {
        source.set("gold", "200");
        CompletableFuture<List<String>> heldWrite = new CompletableFuture<>();
        try (CommandProxy proxy = new CommandProxy(() -> routerPort, arguments -> {
            if (arguments.contains("SET") && heldWrite.complete(arguments)) {
                throw new IOException("the link is cut");
            }
            return null;
        })) {
            runTransfer(proxy.getPort(), "import", formatUrl(valkey.getPort())).assertSuccess();
        }

        assertLateWriteHasNoEffect(heldWrite.join());
    }

    @Test
    void writeOfAKilledImportHasNoEffectAfterTheNextImport() throws Exception {
        source.set("gold", "200");
        CompletableFuture<List<String>> heldWrite = new CompletableFuture<>();
        try (CommandProxy proxy = new CommandProxy(() -> routerPort, arguments -> {
                    if (arguments.contains("SET")) {
                        heldWrite.complete(arguments);
                        return "";
                    }
                    return null;
                });
                RunningCommand command = startTransfer(proxy.getPort(), "import", formatUrl(valkey.getPort()))) {
            heldWrite.get(WAIT_TIMEOUT.toSeconds(), SECONDS);
            killCommand(command);
        }
        runTransfer(routerPort, "import", formatUrl(valkey.getPort())).assertSuccess();

        assertLateWriteHasNoEffect(heldWrite.join());
    }

    @Test
    void repeatedFirstPartOfAHashIsFollowedByItsOtherParts() throws IOException {
        Path file = Files.writeString(
                directory.resolve("input"),
                IntStream.range(0, 6_000)
                        .mapToObj(index -> "\"" + index + "\":1")
                        .collect(Collectors.joining(",", "{\"key\":\"wide\",\"fields\":{", "}}")));
        for (String error : List.of("CLUSTERDOWN", "REQIDREUSED it was cancelled")) {
            AtomicBoolean isRefused = new AtomicBoolean();
            try (CommandProxy proxy = new CommandProxy(
                    () -> routerPort,
                    arguments ->
                            arguments.contains("DEL") && !isRefused.getAndSet(true) ? "-" + error + "\r\n" : null)) {
                runTransfer(proxy.getPort(), "import", file).assertSuccess();
            }

            assertThat(isRefused).isTrue();
            assertThat(jedis.hlen("wide")).isEqualTo(6_000);
        }
    }

    @Test
    void exportHasTheDeadlineOfItsValue() throws IOException {
        jedis.psetex("subscription", 3_600_000, "trial");
        try (CommandProxy proxy = new CommandProxy(() -> routerPort, arguments -> {
            if (arguments.equals(List.of("PEXPIRETIME", "subscription"))) {
                jedis.set("subscription", "paid");
            }
            return null;
        })) {
            assertThat(runTransfer(proxy.getPort(), "export", "-")
                            .assertSuccess()
                            .stdout())
                    .isEqualTo("{\"key\":\"subscription\",\"type\":\"string\",\"value\":\"paid\"}\n");
        }
    }

    @Test
    void sourceAtMaxmemoryIsImportedWithTheDeadlineOfEachValue() throws IOException {
        source.psetex("subscription", 3_600_000, "trial");
        source.hset("player", "gold", "1");
        AtomicBoolean isQueueing = new AtomicBoolean();
        AtomicBoolean isReplaced = new AtomicBoolean();
        // Unlike Valkey, Redis 6 and 7 refuse to queue a read at maxmemory.
        try (CommandProxy proxy = new CommandProxy(valkey::getPort, arguments -> {
            String name = arguments.getFirst();
            if (name.equals("MULTI") || name.equals("EXEC")) {
                isQueueing.set(name.equals("MULTI"));
            } else if (isQueueing.get()) {
                return "-OOM command not allowed when used memory > 'maxmemory'.\r\n";
            } else if (arguments.equals(List.of("PEXPIRETIME", "subscription")) && !isReplaced.getAndSet(true)) {
                source.set("subscription", "paid");
            }
            return null;
        })) {
            runTransfer(routerPort, "import", formatUrl(proxy.getPort())).assertSuccess();
        }

        assertThat(jedis.get("subscription")).isEqualTo("paid");
        assertThat(jedis.pttl("subscription")).isEqualTo(-1);
        assertThat(jedis.hgetAll("player")).isEqualTo(Map.of("gold", "1"));
    }

    @Test
    void importFailsIfAShardRefusesItsInitialSequence() throws IOException {
        source.set("gold", "1");
        Path file = Files.writeString(directory.resolve("input"), "{\"key\":\"gold\",\"value\":1}");
        for (Object input : List.of(file, formatUrl(valkey.getPort()))) {
            try (CommandProxy proxy = createRecoveringProxy("SET")) {
                runTransfer(proxy.getPort(), "import", input).assertFailure("a forced recovery during the import");
            }
        }
    }

    @Test
    void importAndExportContinueAfterAPrimaryAndTheRouterAreKilled() throws IOException {
        writeKeys(source, "1");
        Path file = directory.resolve("output");

        try (CommandProxy proxy = createKillingProxy("SET", KEY_COUNT / 2)) {
            runTransfer(proxy.getPort(), "import", formatUrl(valkey.getPort())).assertSuccess();
        }
        try (CommandProxy proxy = createKillingProxy("SCAN", 2)) {
            runTransfer(proxy.getPort(), "export", file).assertSuccess();
        }

        cluster.waitUntilHealthy();
        jedis.close();
        jedis = cluster.connectJedis(0);
        assertThat(Files.readAllLines(file))
                .containsExactlyInAnyOrderElementsOf(listKeyNames()
                        .map(key -> "{\"key\":\"" + key + "\",\"type\":\"string\",\"value\":\"1\"}")
                        .toList());
    }

    @Test
    void exportFailsIfAShardRefusesItsInitialSequence() throws IOException {
        jedis.set("gold", "1");
        Path file = directory.resolve("output");
        for (Object output : List.of(file, "-")) {
            try (CommandProxy proxy = createRecoveringProxy("SCAN")) {
                runTransfer(proxy.getPort(), "export", output).assertFailure("a forced recovery during the export");
            }
        }

        assertThat(file).doesNotExist();
    }

    @Test
    void followPrintsNoCutoverStepAfterAForcedRecovery() throws IOException {
        source.set("gold", "1");
        source.configSet("min-replicas-to-write", "1000");
        try (CommandProxy proxy = createRecoveringProxy("SET")) {
            CommandResult result = runTransfer(proxy.getPort(), "import", formatUrl(valkey.getPort()), "--follow");

            result.assertFailure("a forced recovery during the import");
            assertThat(result.stderr()).doesNotContain("After the switch");
        }
    }

    @Test
    void failedImportSaysThatItsKeysDoNotExpire() throws IOException {
        Path file = directory.resolve("input.gz");
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
            output.write("{\"key\":\"trial\",\"value\":1,\"deadlineMillis\":1}\n"
                    .repeat(2_000)
                    .getBytes(UTF_8));
        }
        Files.writeString(file, "trailing data", StandardOpenOption.APPEND);

        runTransfer(routerPort, "import", file).assertFailure("do not expire until");
    }

    @Test
    void importResumesOnlyIfTheClusterIsUnchanged() throws Exception {
        writeKeys(source, "1");
        IntFunction<RunningCommand> importer = port -> startTransfer(routerPort, "import", formatUrl(port));
        killAfterSave(valkey.getPort(), importer);
        assertThat(waitForSuccess(importer.apply(valkey.getPort())).stderr()).contains("Resuming after");
        assertThat(jedis.dbSize()).isEqualTo(KEY_COUNT);

        deleteKeys(0);
        killAfterSave(valkey.getPort(), importer);
        deleteKeys(Protocol.CLUSTER_HASHSLOTS * 3 / 4); // Only the second child of the split shard changes.
        waitForSuccess(importer.apply(valkey.getPort()));

        assertThat(jedis.dbSize()).isEqualTo(KEY_COUNT);
    }

    @Test
    void exportResumesOnlyIfTheClusterIsUnchanged() throws Exception {
        writeKeys(jedis, "old");
        Path file = directory.resolve("output");
        IntFunction<RunningCommand> exporter = port -> startTransfer(port, "export", file);
        killAfterSave(routerPort, exporter);
        assertThat(waitForSuccess(exporter.apply(routerPort)).stderr()).contains("Resuming after");
        assertThat(Files.readAllLines(file)).hasSize(KEY_COUNT).doesNotHaveDuplicates();

        killAfterSave(routerPort, exporter);
        writeKeys(jedis, "new");
        waitForSuccess(exporter.apply(routerPort));

        assertThat(Files.readAllLines(file)).hasSize(KEY_COUNT).allMatch(line -> line.contains("\"new\""));
    }

    @Test
    void importBeginsAgainAfterAFullResynchronizationOfItsReplica() throws Exception {
        writeKeys(source, "old");
        try (ValkeyServer replica = new ValkeyServer(directory)) {
            synchronizeReplica(replica);
            IntFunction<RunningCommand> importer = port -> startTransfer(routerPort, "import", formatUrl(port));
            killAfterSave(replica.getPort(), importer);
            replica.getClient().replicaofNoOne();
            writeKeys(source, "new");
            synchronizeReplica(replica);
            waitForSuccess(importer.apply(replica.getPort()));
        }

        assertThat(jedis.mget(listKeyNames().toArray(String[]::new))).containsOnly("new");
    }

    @Test
    void replicaWithoutALinkIsRefused() throws IOException {
        source.set("gold", "1");
        try (ValkeyServer replica = new ValkeyServer(directory)) {
            synchronizeReplica(replica);
            disconnectReplica(replica);

            runTransfer(routerPort, "import", formatUrl(replica.getPort())).assertFailure("master_link_status=down");
        }
    }

    @Test
    void restartedSourceDeletesNoKey() throws IOException {
        source.set("gold", "1");
        jedis.set("gold", "1");
        AtomicBoolean isRestarted = new AtomicBoolean();
        CompletableFuture<Void> laterScan = new CompletableFuture<>();
        try (CommandProxy proxy = new CommandProxy(valkey::getPort, arguments -> {
            if (arguments.getFirst().equals("TYPE") && !isRestarted.getAndSet(true)) {
                valkey.restartProcess();
            } else if (isRestarted.get() && arguments.getFirst().equals("SCAN")) {
                // An import that has come this far may have a deletion in transit.
                laterScan.complete(null);
            }
            return null;
        })) {
            runTransfer(routerPort, "import", formatUrl(proxy.getPort()), "--delete-missing")
                    .assertFailure("has restarted");
        }

        assertThat(jedis.get("gold")).isEqualTo("1");
        assertThat(laterScan).isNotDone();
    }

    @Test
    void refusedSelectDoesNotLeaveTheConnectionInAnotherDatabase() throws IOException {
        source.set("foreign", "1");
        source.select(1);
        source.set("gold", "1");
        AtomicBoolean isRefused = new AtomicBoolean();
        try (CommandProxy proxy = new CommandProxy(
                valkey::getPort,
                arguments -> arguments.getFirst().equals("SELECT") && !isRefused.getAndSet(true)
                        ? "-BUSY Redis is busy running a script\r\n"
                        : null)) {
            runTransfer(routerPort, "import", formatUrl(proxy.getPort()) + "/1").assertSuccess();
        }

        assertThat(jedis.mget("gold", "foreign")).containsExactly("1", null);
    }

    @Test
    void followRefusesAnAddressThatReachesAReplicaAndItsPrimary() throws IOException {
        source.configSet("min-replicas-to-write", "1000");
        try (ValkeyServer replica = new ValkeyServer(directory)) {
            synchronizeReplica(replica);
            for (int replicaIndex : List.of(0, 1)) {
                AtomicInteger connectionCount = new AtomicInteger();
                try (CommandProxy proxy = new CommandProxy(
                        () -> (connectionCount.getAndIncrement() == replicaIndex ? replica : valkey).getPort(),
                        _ -> null)) {
                    runTransfer(routerPort, "import", formatUrl(proxy.getPort()), "--follow")
                            .assertFailure(replicaIndex == 0 ? "needs a primary" : "several servers");
                }
            }
        }
    }

    @Test
    void followOfRedis6EndsOnlyIfScriptsAreDenied() throws IOException {
        source.set("gold", "1");
        source.configSet("min-replicas-to-write", "1000");
        AtomicBoolean isAclReadOnly = new AtomicBoolean(true);
        try (CommandProxy proxy = new CommandProxy(valkey::getPort, arguments -> {
            if (arguments.contains("SETUSER") && isAclReadOnly.get()) {
                return "-NOPERM this user has no permissions\r\n";
            }
            return answerInfoAsRedis6(arguments);
        })) {
            runTransfer(routerPort, "import", formatUrl(proxy.getPort()), "--follow")
                    .assertFailure("scripts of user=default can still write");
            isAclReadOnly.set(false);
            runTransfer(routerPort, "import", formatUrl(proxy.getPort()), "--follow", "--delete-missing")
                    .assertSuccess();
        }

        assertThat(jedis.get("gold")).isEqualTo("1");
        valkey.restartProcess();
        assertThatThrownBy(() -> valkey.getClient().eval("return 1")).hasMessageStartingWith("NOPERM");
    }

    @Test
    void followOfRedis6SavesItsAclFileWithoutAConfigurationFile() throws IOException {
        source.configSet("min-replicas-to-write", "1000");
        AtomicBoolean isAclSaved = new AtomicBoolean();
        try (CommandProxy proxy = new CommandProxy(valkey::getPort, arguments -> switch (String.join(" ", arguments)) {
            case "CONFIG GET aclfile" -> "*2\r\n$7\r\naclfile\r\n$5\r\nusers\r\n";
            case "CONFIG REWRITE" -> "-ERR The server is running without a config file\r\n";
            case "ACL SAVE" -> {
                isAclSaved.set(source.aclList().getFirst().contains("-@scripting"));
                yield "+OK\r\n";
            }
            default -> answerInfoAsRedis6(arguments);
        })) {
            assertThat(runTransfer(
                                    routerPort,
                                    "import",
                                    formatUrl(proxy.getPort()),
                                    "--follow",
                                    "--allow-temporary-fence")
                            .assertSuccess()
                            .stderr())
                    .contains("cannot save its settings");
        }

        assertThat(isAclSaved).isTrue();
    }

    @Test
    void replicasOfTheSourceRefuseWritesAfterAFailoverAndARestart() throws IOException {
        try (ValkeyServer replica = new ValkeyServer(directory);
                ValkeyServer chainedReplica = new ValkeyServer(directory)) {
            synchronizeReplica(replica);
            chainedReplica.getClient().replicaof(HOST, replica.getPort());
            waitForLinkStatus(chainedReplica, "up");
            source.configSet("min-replicas-to-write", "1000");
            runTransfer(routerPort, "import", formatUrl(valkey.getPort()), "--follow")
                    .assertSuccess();

            assertRefusesWritesAfterPromotion(replica);
            chainedReplica.restartProcess();
            assertRefusesWritesAfterPromotion(chainedReplica);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void followFailsIfAReplicaIsPromotedBeforeItsEnd(boolean allowsTemporaryFence) throws IOException {
        try (ValkeyServer replica = new ValkeyServer(directory)) {
            synchronizeReplica(replica);
            try (RunningCommand command = startTransfer(
                    routerPort,
                    "import",
                    formatUrl(valkey.getPort()),
                    "--follow",
                    "--allow-temporary-fence=" + allowsTemporaryFence)) {
                await().atMost(WAIT_TIMEOUT)
                        .untilAsserted(() -> assertThat(command.readOutput()).contains("Following the source"));
                replica.getClient().replicaofNoOne();
                source.configSet("min-replicas-to-write", "1000");

                command.waitForExit().assertFailure(HOST + ":" + replica.getPort(), "does not replicate");
            }
            assertThat(replica.getClient().configGet("min-replicas-to-write")).containsValue("0");
        }
    }

    @Test
    void followFailsIfAReplicaThatItCouldNotVerifyIsPromoted() throws IOException {
        try (ValkeyServer replica = new ValkeyServer(directory)) {
            synchronizeReplica(replica);
            replica.getClient().aclSetUser("default", "-info");
            try (RunningCommand command = startTransfer(
                    routerPort, "import", formatUrl(valkey.getPort()), "--follow", "--allow-temporary-fence")) {
                await().atMost(WAIT_TIMEOUT)
                        .untilAsserted(() -> assertThat(command.readOutput()).contains("Following the source"));
                replica.getClient().aclSetUser("default", "+info");
                replica.getClient().replicaofNoOne();
                source.configSet("min-replicas-to-write", "1000");

                command.waitForExit().assertFailure(HOST + ":" + replica.getPort(), "does not replicate");
            }
        }
    }

    @Test
    void followCopiesNothingIfTheSourceCannotSaveItsSettings() throws IOException {
        source.set("gold", "1");
        source.configSet("min-replicas-to-write", "1000");
        source.aclSetUser("default", "-config|rewrite");

        runTransfer(routerPort, "import", formatUrl(valkey.getPort()), "--follow")
                .assertFailure("cannot save its settings", "--allow-temporary-fence");

        assertThat(jedis.dbSize()).isZero();
    }

    @Test
    void replicaThatTheSourceDoesNotListKeepsTheOperatorsFence() throws IOException {
        try (ValkeyServer replica = new ValkeyServer(directory)) {
            synchronizeReplica(replica);
            disconnectReplica(replica);
            replica.getClient().configSet("min-replicas-to-write", "1000");
            replica.getClient().configRewrite();
            source.configSet("min-replicas-to-write", "1000");
            assertThat(runTransfer(routerPort, "import", formatUrl(valkey.getPort()), "--follow")
                            .assertSuccess()
                            .stderr())
                    .contains("replicas=[]");

            replica.restartProcess();
            assertRefusesWritesAfterPromotion(replica);
        }
    }

    @Test
    void followFailsIfTheSourceIgnoresItsFence() throws IOException {
        source.configSet("min-replicas-to-write", "1000");
        try (CommandProxy proxy = new CommandProxy(
                valkey::getPort, arguments -> arguments.getFirst().equals("DEL") ? ":0\r\n" : null)) {
            runTransfer(routerPort, "import", formatUrl(proxy.getPort()), "--follow")
                    .assertFailure("accepts writes");
        }
    }

    @Test
    void lastStepsOfACutoverKeepTheFenceAndRevealARestart() {
        source.configSet("min-replicas-to-write", "1000");
        String notice = runTransfer(routerPort, "import", formatUrl(valkey.getPort()), "--follow")
                .assertSuccess()
                .stderr();
        assertThat(notice).contains("CONFIG REWRITE", readRunId());

        valkey.restartProcess();

        assertThatThrownBy(() -> valkey.getClient().set("sword", "1")).hasMessageStartingWith("NOREPLICAS");
        assertThat(notice).doesNotContain(readRunId());
    }

    /** After the first {@code commandName}, the shards accept only new sessions, as after a forced recovery. */
    private static CommandProxy createRecoveringProxy(String commandName) throws IOException {
        AtomicBoolean isRecovered = new AtomicBoolean();
        return new CommandProxy(() -> routerPort, arguments -> {
            isRecovered.compareAndSet(false, arguments.contains(commandName));
            return isRecovered.get() && arguments.getFirst().equals("SESSION") && !arguments.contains("NEW")
                    ? "-BADTOKEN the token is ahead of the shard\r\n"
                    : null;
        });
    }

    /** Kills and starts the primary and the router before the {@code commandCount}th {@code commandName}. */
    private static CommandProxy createKillingProxy(String commandName, int commandCount) throws IOException {
        cluster.waitUntilHealthy();
        List<String> nodeIds = List.of(cluster.getMemberId(0, "primary"), "router-0");
        AtomicInteger seenCount = new AtomicInteger();
        return new CommandProxy(() -> routerPort, arguments -> {
            if (arguments.contains(commandName) && seenCount.incrementAndGet() == commandCount) {
                nodeIds.forEach(cluster::killNode);
                nodeIds.forEach(cluster::startNode);
            }
            return null;
        });
    }

    private String answerInfoAsRedis6(List<String> arguments) {
        if (!arguments.getFirst().equals("INFO")) {
            return null;
        }
        String info = source.info(arguments.size() == 1 ? "default" : arguments.getLast())
                .replaceFirst("redis_version:.*", "redis_version:6.2.6");
        return "$" + info.length() + "\r\n" + info + "\r\n";
    }

    private String readRunId() {
        return valkey.getClient().info("server").replaceFirst("(?s).*(run_id:[0-9a-f]+).*", "$1");
    }

    private static void assertLateWriteHasNoEffect(List<String> write) throws IOException {
        assertThat(jedis.setGet("gold", "300")).isEqualTo("200");
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), routerPort)) {
            socket.getOutputStream().write(CommandProxy.encodeCommand(write));
            assertThat(socket.getInputStream().read()).isPositive();
        }
        assertThat(jedis.get("gold")).isEqualTo("300");
    }

    /** Kills a transfer that scans {@code port} directly after it has saved a position. */
    private static void killAfterSave(int port, IntFunction<RunningCommand> starter) throws Exception {
        AtomicInteger scanCount = new AtomicInteger();
        CompletableFuture<Void> save = new CompletableFuture<>();
        try (CommandProxy proxy = new CommandProxy(() -> port, arguments -> {
                    if (!arguments.getFirst().equals("SCAN")) {
                        return null;
                    } else if (scanCount.getAndIncrement() == 0) {
                        Thread.sleep(SAVE_DELAY_MILLIS);
                        return null;
                    }
                    save.complete(null);
                    return "";
                });
                RunningCommand command = starter.apply(proxy.getPort())) {
            save.get(WAIT_TIMEOUT.toSeconds(), SECONDS);
            killCommand(command);
        }
    }

    private static void killCommand(RunningCommand command) {
        RunningCommand.sendSignal(command.getPid(), "KILL");
        assertThat(command.waitForExit().exitCode()).isNotZero();
    }

    private void synchronizeReplica(ValkeyServer replica) {
        replica.getClient().replicaof(HOST, valkey.getPort());
        waitForLinkStatus(replica, "up");
    }

    private void disconnectReplica(ValkeyServer replica) {
        source.aclSetUser("default", "-psync", "-sync");
        source.sendCommand(Protocol.Command.CLIENT, "KILL", "TYPE", "replica");
        waitForLinkStatus(replica, "down");
    }

    private static void assertRefusesWritesAfterPromotion(ValkeyServer replica) {
        replica.getClient().replicaofNoOne();
        assertThatThrownBy(() -> replica.getClient().set("sword", "1")).hasMessageStartingWith("NOREPLICAS");
    }

    private static void waitForLinkStatus(ValkeyServer replica, String status) {
        await().atMost(WAIT_TIMEOUT)
                .untilAsserted(() ->
                        assertThat(replica.getClient().info("replication")).contains("master_link_status:" + status));
    }

    private RunningCommand startTransfer(int port, Object... arguments) {
        return new RunningCommand(
                Stream.of(List.of(RunningCommand.LAUNCHER), List.of(arguments), List.of("--router", HOST + ":" + port))
                        .flatMap(List::stream)
                        .map(String::valueOf)
                        .toList(),
                Map.of("XDG_CACHE_HOME", directory.resolve("cache").toString()));
    }

    private CommandResult runTransfer(int port, Object... arguments) {
        try (RunningCommand command = startTransfer(port, arguments)) {
            return command.waitForExit();
        }
    }

    private static CommandResult waitForSuccess(RunningCommand command) {
        try (command) {
            return command.waitForExit().assertSuccess();
        }
    }

    private static String formatUrl(int port) {
        return "redis://" + HOST + ":" + port;
    }

    private static Stream<String> listKeyNames() {
        return IntStream.range(0, KEY_COUNT).mapToObj(index -> "key-" + index);
    }

    private static void writeKeys(Jedis server, String value) {
        try (Pipeline pipeline = server.pipelined()) {
            listKeyNames().forEach(key -> pipeline.set(key, value));
        }
    }

    /** Deletes the cluster's keys from {@code firstSlot} on. */
    private static void deleteKeys(int firstSlot) {
        String cursor = ScanParams.SCAN_POINTER_START;
        do {
            ScanResult<String> page = jedis.scan(cursor, new ScanParams().count(KEY_COUNT));
            try (Pipeline pipeline = jedis.pipelined()) {
                page.getResult().stream()
                        .filter(key -> JedisClusterCRC16.getSlot(key) >= firstSlot)
                        .forEach(pipeline::del);
            }
            cursor = page.getCursor();
        } while (!cursor.equals(ScanParams.SCAN_POINTER_START));
    }
}
