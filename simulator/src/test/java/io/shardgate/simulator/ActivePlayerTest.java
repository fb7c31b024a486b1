package io.shardgate.simulator;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.row.RowTables;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.protocol.RequestIds;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks which requests need a worker thread, with more players than the record cache holds. */
class ActivePlayerTest {
    private static final int PLAYER_COUNT = 60;
    private static final int ITEM_COUNT = 300;
    private static final String ITEM = "x".repeat(150);
    private static final String TASK_DESCRIPTION = "the worker tasks for the reads and writes of an active player";

    /** Covers the heads of a player and one page. */
    private static final long MAX_MISS_BYTES = 18 << 10;

    /** Covers the heads of a player and its directory. */
    private static final long MAX_WRITE_MISS_BYTES = 2 << 10;

    private final Scenario scenario = new Scenario(2, 1);

    ActivePlayerTest() {
        for (int player = 0; player < PLAYER_COUNT; player++) {
            sendWrite("TXN 4 HSET {a" + player + "}:profile gold 1000 " + (2 + 2 * ITEM_COUNT) + " HSET {a" + player
                    + "}:items"
                    + IntStream.range(0, ITEM_COUNT)
                            .mapToObj(item -> " i" + item + " " + ITEM)
                            .collect(Collectors.joining()));
        }
        scenario.runForMillis(1_000);
    }

    @Test
    void writesNeedNoWorkerWhileTheHeadsAndDirectoriesFit() {
        long taskCount = countWorkerTasks();

        for (int player = 0; player < PLAYER_COUNT; player++) {
            buyItem(player, player);
        }

        assertThat(countWorkerTasks()).isEqualTo(taskCount);
    }

    @Test
    void firstWriteLoadsOnlyItsRowsAndOnlyOnThePrimary() {
        evictAllRows();
        long taskCount = countWorkerTasks();
        long loadedBytes = countLoadedBytes();

        buyItem(0, 0);
        scenario.runForMillis(1_000);

        assertThat(countWorkerTasks() - taskCount).isOne();
        assertThat(countLoadedBytes() - loadedBytes).isBetween(1L, MAX_WRITE_MISS_BYTES);
    }

    @Test
    void firstReadLoadsOnlyItsRows() {
        long loadedBytes = countLoadedBytes();

        assertThat(scenario.runCommand("HGET", "{a0}:items", "i0").getText()).isEqualTo(ITEM);
        scenario.runForMillis(1_000);

        assertThat(countLoadedBytes() - loadedBytes).isBetween(1L, MAX_MISS_BYTES);
    }

    @Test
    void missDoesNotLoadTheCachedRowsOfItsCommand() {
        // After these, the creation of player 0 no longer counts toward its preload.
        for (int index = 0; index < 200; index++) {
            sendWrite("HINCRBY {a1}:profile gold 1");
        }
        sendWrite("HSET {a0}:save a " + "x".repeat(7_000) + " b " + "x".repeat(7_000));
        long loadedBytes = countLoadedBytes();

        scenario.runCommand("TXN 3 HGET {a0}:save a 3 HGET {a0}:items i0".split(" "));

        assertThat(countLoadedBytes() - loadedBytes).isBetween(1L, MAX_MISS_BYTES);
    }

    @Test
    void repeatedWritesLoadNoPage() {
        evictAllRows();
        long loadedBytes = countLoadedBytes();

        activatePlayer();

        assertWritesNeedNoWorker(0);
        // The primary loads the rows for its commands, and each member preloads them.
        assertThat(countLoadedBytes() - loadedBytes).isBetween(1L, 4 * MAX_WRITE_MISS_BYTES);
    }

    @Test
    void repeatedWritesLoadThePagesOfAHashWithoutADirectoryOnEveryMember() {
        sendWrite("HSET {a0}:flags"
                + IntStream.range(0, 1_000).mapToObj(flag -> " f" + flag + " 1").collect(Collectors.joining()));
        evictAllRows();
        activatePlayer();
        replacePrimary();
        long taskCount = countWorkerTasks();

        for (int flag = 0; flag < 30; flag++) {
            sendWrite("HINCRBY {a0}:flags f" + flag + " 1");
        }

        assertThat(countWorkerTasks()).isEqualTo(taskCount);
    }

    @Test
    void repeatedReadsLoadTheWholePlayer() {
        evictAllRows();
        activatePlayer();
        readItem();

        assertNoWorkerIsNeeded(0);
    }

    @Test
    void concurrentReadsOfAColdPlayerLoadItsPagesOnce() {
        int readCount = 16;
        // These cache the heads on each member that answers reads.
        for (int index = 0; index < readCount; index++) {
            scenario.runCommand("HGET", "{a0}:profile", "gold");
        }
        long loadedBytes = countLoadedBytes();
        List<Reply> replies = new ArrayList<>();
        for (int item = 0; item < readCount; item++) {
            RouterConnection.sendSingleCommand(
                    scenario.router, List.of("HGET", "{a0}:items", "i" + item), replies::add);
        }
        scenario.runForMillis(100);

        assertThat(replies).hasSize(readCount).allMatch(reply -> reply.getText().equals(ITEM));
        // Each read may also load its own page.
        assertThat(countLoadedBytes() - loadedBytes).isBetween(1L, readCount / 2L * ITEM_COUNT * ITEM.length());
    }

    @Test
    void preloadedPagesHaveTheWritesThatWereAppliedSinceTheirSnapshot() {
        for (int item = 0; item < 20; item++) {
            sendWrite("HSET {a0}:items i" + item + " sword");
        }
        scenario.runForMillis(1_000);

        for (int item = 0; item < 20; item++) {
            assertThat(scenario.runCommand("HGET", "{a0}:items", "i" + item).getText())
                    .isEqualTo("sword");
        }
    }

    /** A page enters the cache compressed only if no rewrite is due, as for a small one, and the active players do not fit. */
    @Test
    void pageOfAColdPlayerHasTheWriteThatWasAppliedDuringItsLoad() {
        int coldPlayerCount = 10;
        String flags =
                IntStream.range(0, 100).mapToObj(flag -> " f" + flag + " old").collect(Collectors.joining());
        for (int player = 0; player < coldPlayerCount; player++) {
            sendWrite("HSET {b" + player + "}:flags" + flags);
        }
        for (int index = 0; index < 10 * PLAYER_COUNT; index++) {
            scenario.runCommand("HGETALL", "{a" + scenario.context.random().nextInt(PLAYER_COUNT) + "}:items");
        }

        for (int player = 0; player < coldPlayerCount; player++) {
            String key = "{b" + player + "}:flags";
            List<Fault> loadStalls = Stream.of(scenario.getSyncFollower(0), scenario.getAsyncFollower(0))
                    .map(follower -> follower.getProcess().stallLane(WorkerLane.READ))
                    .toList();
            RouterConnection.sendSingleCommand(scenario.router, List.of("HGET", key, "f0"), _ -> {});
            scenario.runForMillis(5);
            sendWrite("HSET " + key + " f0 new");
            scenario.runForMillis(50);
            loadStalls.forEach(Fault::endFault);
            scenario.runForMillis(50);

            // The router spreads these over the members.
            for (int index = 0; index < 8; index++) {
                assertThat(scenario.runCommand("HGET", key, "f0").getText()).isEqualTo("new");
            }
        }
    }

    @Test
    void newPrimaryHasTheActivePlayers() {
        evictAllRows();
        activatePlayer();
        replacePrimary();

        assertWritesNeedNoWorker(0);
        long taskCount = countWorkerTasks();
        sendWrite("SET {a0}:mail 1");
        assertThat(countWorkerTasks()).isEqualTo(taskCount);
    }

    @Test
    @ExpectedFailure(TASK_DESCRIPTION)
    void pagesThatActivePlayersReadAreCachedAfterAFailover() {
        evictAllRows();
        activatePlayer();
        readItem();
        replacePrimary();

        assertNoWorkerIsNeeded(0);
    }

    @Test
    void targetOfAMoveHasThePlayersThatWereActiveDuringIt() {
        moveShardDuring(this::activatePlayer);

        assertWritesNeedNoWorker(0);
    }

    @Test
    @ExpectedFailure(TASK_DESCRIPTION)
    void targetOfAMoveHasThePagesThatActivePlayersReadDuringIt() {
        moveShardDuring(() -> {
            activatePlayer();
            readItem();
        });

        assertNoWorkerIsNeeded(0);
    }

    @Test
    void jobsThatReadEveryPlayerDoNotEvictAnActiveOne() {
        evictAllRows();
        activatePlayer();
        readItem();
        for (int index = 0; index < 2 * PLAYER_COUNT; index++) {
            scenario.runCommand("HGETALL", "{a" + (1 + index % (PLAYER_COUNT - 1)) + "}:items");
            scenario.runCommand("SCAN", "0", "COUNT", "1000");
            sendWrite("HINCRBY {a0}:profile gold 1");
        }

        assertNoWorkerIsNeeded(0);
    }

    @Test
    void singleWritesToEveryPlayerNeitherPreloadThemNorEvictAnIdleActiveOne() {
        evictAllRows();
        depositGold(14);
        activatePlayer();
        readItem();
        scenario.runForMillis(100);
        long preloadCount = countPreloads();

        for (int player = 1; player < PLAYER_COUNT; player++) {
            sendWrite("HSET {a" + player + "}:items i0 a i1 b i2 c i3 d i4 e");
        }

        assertThat(countPreloads()).isEqualTo(preloadCount);
        assertNoWorkerIsNeeded(0);
    }

    @Test
    void playersThatDoNotFitAreNotLoadedWholeAgainAndAgain() {
        for (int index = 0; index < 1_500; index++) {
            buyItem(scenario.context.random().nextInt(25), index % ITEM_COUNT);
        }

        assertThat(countPreloads()).isLessThan(200);
    }

    @Test
    void everyMemberFoldsTheRowsThatWritesAppendTo() {
        for (int i = 0; i < 500; i++) {
            buyItem(0, 0);
        }
        scenario.runForMillis(1_000);

        for (StorageHost member : scenario.cluster.getGroupHosts(0)) {
            assertThat(member.getDisk().listRows(RowTables.HEADS)).allMatch(row -> row.length < 200);
            assertThat(member.getDisk().listRows(RowTables.DIRECTORIES)).allMatch(row -> row.length < 3_000);
            assertThat(member.getDisk().listRows(RowTables.PAGES)).allMatch(row -> row.length < 25_000);
        }
    }

    @Test
    void retryAfterAMoveIsRecognizedWhateverItsAge() {
        String requestId = createRequestId();
        String increment = "HINCRBY {a0}:profile gold 1";
        assertThat(sendWrite(requestId, increment).getText()).isEqualTo("1001");
        // The target's members have the record in their stores only.
        scenario.completeMove(0, 1);

        assertThat(sendWrite(requestId, increment).getText()).isEqualTo("1001");
        scenario.runForMillis(20_000);
        assertThat(sendWrite(requestId, increment).getText()).isEqualTo("1001");
    }

    /** Uses player 0 three times, which is the minimum for a preload. */
    private void activatePlayer() {
        depositGold(2);
        buyItem(0, 0);
    }

    /** Misses a page of player 0 on each member that answers reads. */
    private void readItem() {
        // The asynchronous follower answers these only after its next batch.
        scenario.runForMillis(50);
        for (int index = 0; index < 8; index++) {
            scenario.runCommand("HGET", "{a0}:items", "i0");
        }
    }

    /** Replaces the cached rows of all players by those of hash tags that are used more, and then deletes those. */
    private void evictAllRows() {
        for (int index = 0; index < 1_500; index++) {
            sendWrite("SET filler" + index / 3 + " " + "x".repeat(3_000));
        }
        for (int index = 0; index < 500; index++) {
            sendWrite("DEL filler" + index);
        }
        scenario.runForMillis(1_000);
    }

    /** Moves shard 0 to group 1, and runs {@code workload} while the copy is stalled. */
    private void moveShardDuring(Runnable workload) {
        Fault copyStall = scenario.getPrimary(1).stallCopies();
        long moveId = scenario.startMove(0, 1);
        scenario.runForMillis(500);
        workload.run();
        copyStall.endFault();
        scenario.awaitMove(moveId);
        assertThat(scenario.fetchShard(0).groupId()).isOne();
    }

    private void replacePrimary() {
        scenario.runForMillis(100);
        StorageHost primary = scenario.getPrimary(0);
        primary.killProcess();
        scenario.awaitFailover(primary);
    }

    private void assertWritesNeedNoWorker(int player) {
        scenario.runForMillis(100);
        long taskCount = countWorkerTasks();
        for (int item = 0; item < 30; item++) {
            buyItem(player, item);
        }
        assertThat(countWorkerTasks()).isEqualTo(taskCount);
    }

    private void depositGold(int writeCount) {
        for (int index = 0; index < writeCount; index++) {
            sendWrite("HINCRBY {a0}:profile gold 1");
        }
    }

    private void assertNoWorkerIsNeeded(int player) {
        scenario.runForMillis(100);
        long taskCount = countWorkerTasks();
        for (int item = 0; item < 30; item++) {
            buyItem(player, item);
            assertThat(scenario.runCommand("HGETALL", "{a" + player + "}:items").getFields())
                    .hasSize(ITEM_COUNT);
        }
        sendWrite("SET {a" + player + "}:mail 1");
        assertThat(scenario.runCommand("MGET", "{a" + player + "}:mail", "{a" + player + "}:ban")
                        .getElements())
                .extracting(Reply::text)
                .containsExactly("1", null);
        assertThat(countWorkerTasks() - taskCount).as(TASK_DESCRIPTION).isZero();
    }

    private void buyItem(int player, int item) {
        sendWrite(
                "TXN 4 HINCRBY {a" + player + "}:profile gold -1 4 HSET {a" + player + "}:items i" + item + " " + ITEM);
    }

    private void sendWrite(String commandLine) {
        sendWrite(createRequestId(), commandLine);
    }

    private Reply sendWrite(String requestId, String commandLine) {
        List<String> command = List.of(("SESSION NEW REQID " + requestId + " " + commandLine).split(" "));
        return scenario.retryUntilSuccess(
                        callback -> RouterConnection.sendSingleCommand(scenario.router, command, callback))
                .getElement(1);
    }

    private String createRequestId() {
        long timeMillis =
                Host.START_WALL_CLOCK_MILLIS + scenario.context.scheduler().getNowNanos() / Durations.MILLISECOND;
        return new String(RequestIds.generateUuidV7(timeMillis, scenario.context.random()), US_ASCII);
    }

    private long countPreloads() {
        return scenario.context.coverage().getCount("shardgate_preloaded_hash_tags_total");
    }

    private long countLoadedBytes() {
        return scenario.context.coverage().getCount("shardgate_loaded_record_bytes_total");
    }

    private long countWorkerTasks() {
        return scenario.context.coverage().getCount("shardgate_worker_reads_total")
                + scenario.context.coverage().getCount("shardgate_write_prefetches_total");
    }
}
