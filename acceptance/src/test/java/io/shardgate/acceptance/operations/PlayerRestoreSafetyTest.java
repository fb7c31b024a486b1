package io.shardgate.acceptance.operations;

import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.CommandResult;
import io.shardgate.acceptance.fixture.RunningCommand;
import io.shardgate.backup.backend.ObjectStores;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.ConflictName;
import io.shardgate.backup.store.ObjectStore;
import io.shardgate.protocol.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.util.JedisClusterCRC16;
import tools.jackson.databind.JsonNode;

/** A player's restore and the feed beside a running game and an interrupted backup. */
@Execution(ExecutionMode.SAME_THREAD)
class PlayerRestoreSafetyTest {
    @TempDir
    private static Path directory;

    private static ClusterFixture cluster;
    private static String url;

    @BeforeAll
    static void startCluster() {
        cluster = ClusterFixture.startCluster(1, 1, 2);
        url = "file://" + directory.resolve("archive");
        startBackup();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void previewNamesATradeThatWasNotArchivedAtItsStart() throws IOException {
        Instant time = saveGold("ann");
        try (InterceptingProxy proxy = interceptRead("TXN 2 DEL {ann}:gold 3 SET {bob}:gold 100")) {
            JsonNode preview = restoreTag("ann", time, proxy.getAddress(), "--dry-run")
                    .assertSuccess()
                    .parseJson();

            assertThat(preview.get("changes")).hasSize(1);
            assertThat(preview.get("laterTrades")).singleElement().asString().contains("{bob}:gold");
        }
    }

    @Test
    void restoreUndoesOneSideOfOnlyTheAcceptedTrades() {
        Instant time = saveGold("ivy");
        runWrite("TXN 3 SET {ivy}:gold 60 3 SET {jon}:gold 40");

        CommandResult refusal = restoreTag("ivy", time, getRouterAddress());
        refusal.assertFailure("nothing was restored", "--accept-trades");
        assertThat(refusal.parseJson().get("laterTrades"))
                .singleElement()
                .asString()
                .contains("{jon}:gold");
        String firstRange = refusal.parseJson().get("laterTradeRange").asString();
        runWrite("TXN 3 SET {ivy}:gold 0 3 SET {kim}:gold 60");
        CommandResult laterRefusal = restoreTag("ivy", time, getRouterAddress(), "--accept-trades", firstRange);
        laterRefusal.assertFailure("nothing was restored");

        try (Jedis jedis = cluster.connectJedis(0)) {
            assertThat(jedis.get("{ivy}:gold")).isEqualTo("0");
            String range = laterRefusal.parseJson().get("laterTradeRange").asString();
            restoreTag("ivy", time, getRouterAddress(), "--accept-trades", range)
                    .assertSuccess();
            assertThat(jedis.get("{ivy}:gold")).isEqualTo("100");
        }
    }

    @Test
    void previewNamesBothOtherPlayersOfATradeWhoShareASlot() {
        String sharingTag = IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> "p" + index)
                .filter(tag -> JedisClusterCRC16.getSlot(tag) == JedisClusterCRC16.getSlot("bob"))
                .findFirst()
                .orElseThrow();
        String otherSteps = " 3 SET {bob}:gold 50 3 SET {" + sharingTag + "}:gold 50";
        Instant time = saveGold("fay");
        runWrite("TXN 2 DEL {fay}:gold" + otherSteps);
        runWrite("TXN" + otherSteps + " 3 SET {fay}:gold 1");

        JsonNode preview = restoreTag("fay", time, getRouterAddress(), "--dry-run")
                .assertSuccess()
                .parseJson();

        assertThat(preview.get("laterTrades"))
                .hasSize(2)
                .allSatisfy(trade -> assertThat(trade.get("transaction").get("otherKeys"))
                        .map(JsonNode::asString)
                        .containsExactly("{bob}:gold", "{" + sharingTag + "}:gold"));
    }

    @Test
    void restoreFailsIfAPurchaseCreatesAKeyAfterTheListing() throws IOException {
        Instant time = saveGold("cat");
        try (InterceptingProxy proxy = interceptRead("TXN 3 SET {cat}:gold 0 3 SET {cat}:sword 1");
                Jedis jedis = cluster.connectJedis(0)) {
            restoreTag("cat", time, proxy.getAddress()).assertFailure("a client has changed the tag's keys");

            assertThat(jedis.mget("{cat}:gold", "{cat}:sword")).containsExactly("0", "1");
        }
    }

    @Test
    void restoreAcrossAGapNeedsTheOperatorsConsent() {
        Instant time = saveGold("dan");
        restoreTag("dan", time, getRouterAddress(), "--dry-run").assertSuccess();
        cluster.runCommand("backup", "stop").assertSuccess();
        runWrite("TXN 2 DEL {dan}:gold 3 SET {bob}:gold 100");
        startBackup();

        restoreTag("dan", time, getRouterAddress()).assertFailure("a later trade may be unknown", "lacks the writes");
        JsonNode result = restoreTag("dan", time, getRouterAddress(), "--allow-incomplete-history")
                .assertSuccess()
                .parseJson();

        assertThat(result.get("missingHistory").asString()).contains("lacks the writes");
        assertThat(result.get("changes")).hasSize(1);
    }

    @Test
    void previewFailsLikeTheRestoreIfTheRequestIsTooLarge() {
        String value = "x".repeat(Limits.MAX_REQUEST_BYTES / 3);
        List.of("a", "b", "c").forEach(name -> runWrite("SET {gus}:" + name + " " + value));
        Instant time = saveGold("gus");
        runWrite("DEL {gus}:a {gus}:b {gus}:c");

        restoreTag("gus", time, getRouterAddress(), "--dry-run").assertFailure("TOOLARGE");
        restoreTag("gus", time, getRouterAddress()).assertFailure("TOOLARGE");
    }

    @Test
    void feedFailsWhileTheArchiveMayHaveTheWritesOfACopy() throws IOException {
        ObjectStore store = new ObjectStores().openStore(url);
        ClusterArchive archive =
                new ClusterArchive(store, ClusterArchive.listClusterIds(store).getFirst());
        ConflictName conflict = new ConflictName(1, ConflictName.UNRESOLVED);
        archive.writeConflict(conflict);
        try {
            RunningCommand.runShardgate("changes", "--from", url, "--tag", "hal")
                    .assertFailure("two copies of the cluster's directories have run");
        } finally {
            archive.deleteConflict(conflict);
        }

        RunningCommand.runShardgate("changes", "--from", url, "--tag", "hal").assertSuccess();
    }

    @Test
    void archiveOfAnotherClusterIsRefused() throws IOException {
        String otherUrl = "file://" + directory.resolve("other");
        ClusterArchive.createArchive(new ObjectStores(), otherUrl, 0xabc);

        cluster.runCommand("backup", "restore", "--from", otherUrl, "--tag", "ann", "--time", Instant.EPOCH)
                .assertFailure("the archive is of clusterId=abc");
    }

    @Test
    void followingFeedWaitsForAnUnavailableArchive() throws IOException {
        Path mountPoint = Files.createSymbolicLink(directory.resolve("mount"), directory.resolve("archive"));
        try (RunningCommand feed =
                RunningCommand.startShardgate("changes", "--from", "file://" + mountPoint, "--follow")) {
            runWrite("SET {eve}:shield 1");
            await().atMost(WAIT_TIMEOUT).until(feed::readOutput, output -> output.contains("{eve}:shield"));
            Files.delete(mountPoint);
            await().atMost(WAIT_TIMEOUT).until(feed::readOutput, output -> output.contains("waiting for the archive"));
            runWrite("SET {eve}:sword 1");
            Files.createSymbolicLink(mountPoint, directory.resolve("archive"));

            await().atMost(WAIT_TIMEOUT).until(feed::readOutput, output -> output.contains("{eve}:sword"));
        }
    }

    private static void startBackup() {
        cluster.runCommand("backup", "start", "--to", url, "--interval", "500ms")
                .assertSuccess();
    }

    /** Returns a time at which the player has the gold. */
    private static Instant saveGold(String tag) {
        runWrite("SET {" + tag + "}:gold 100");
        Instant time = Instant.now().plusMillis(100);
        await().until(() -> Instant.now().isAfter(time.plusMillis(100)));
        return time;
    }

    private static void runWrite(String commandLine) {
        String[] words = commandLine.split(" ", 2);
        try (Jedis jedis = cluster.connectJedis(0)) {
            jedis.sendCommand(() -> words[0].getBytes(UTF_8), words[1].split(" ", -1));
        }
    }

    private static InterceptingProxy interceptRead(String commandLine) throws IOException {
        return new InterceptingProxy(cluster.getRouterPort(0), "KEYVERSION", () -> runWrite(commandLine));
    }

    private static String getRouterAddress() {
        return ClusterFixture.HOST + ":" + cluster.getRouterPort(0);
    }

    private static CommandResult restoreTag(String tag, Instant time, String routerAddress, String... options) {
        return RunningCommand.runShardgate(Stream.concat(
                        Stream.of(
                                "backup",
                                "restore",
                                "--from",
                                url,
                                "--tag",
                                tag,
                                "--time",
                                time,
                                "--router",
                                routerAddress,
                                "--json"),
                        Stream.of(options))
                .toArray());
    }
}
