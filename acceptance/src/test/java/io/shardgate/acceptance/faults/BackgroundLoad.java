package io.shardgate.acceptance.faults;

import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.RunningCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A {@code bench} process that runs until the test verifies its history. */
public final class BackgroundLoad implements AutoCloseable {
    private static final String OPTIONS = "bench --json --no-verify --rate 500 --players 500 --write-share 0.3"
            + " --fresh-read-share 0.1 --login-share 0.1 --resend-share 0.1 --warm-up 0s --duration 1h"
            + " --operation-timeout 60s --max-freeze 1s";
    private static final Pattern STATUS_LINE =
            Pattern.compile("load: +([\\d,]+) operations/s, ([\\d,]+) in flight, [\\d,]+ errors, (\\d+) moves");
    private static final int MAX_IN_FLIGHT_COUNT = 50;

    private final ClusterFixture cluster;
    private final boolean hasMoves;
    private final Path historyFile;
    private final Path stopFile;
    private final RunningCommand bench;
    private final @Nullable FeatureLoad features;

    /** The figures of one second of the load. */
    private record Status(int lineCount, long answerCount, long inFlightCount, long moveCount) {}

    private BackgroundLoad(
            ClusterFixture cluster, boolean hasMoves, @Nullable FeatureLoad features, String... extraOptions) {
        this.cluster = cluster;
        this.features = features;
        this.hasMoves = hasMoves;
        historyFile = cluster.getDirectory().resolve("load.history");
        stopFile = cluster.getDirectory().resolve("load.stop");
        bench = cluster.startCommand(Stream.of(
                        Stream.of(OPTIONS.split(" ", -1)),
                        Stream.of(extraOptions),
                        Stream.of("--moves=" + hasMoves, "--history", historyFile, "--stop-file", stopFile))
                .flatMap(options -> options)
                .toArray());
    }

    /** Keeps one move running, so that each fault hits some step of a move, and adds a {@link FeatureLoad}. */
    static BackgroundLoad startWithMoves(ClusterFixture cluster) throws IOException {
        return new BackgroundLoad(cluster, true, new FeatureLoad(cluster));
    }

    public static BackgroundLoad startWithoutMoves(ClusterFixture cluster, String... extraOptions) {
        return new BackgroundLoad(cluster, false, null, extraOptions);
    }

    /** Waits until a whole later second has ended with answers and no backlog, which needs every group. */
    public void waitForAnswers() {
        int firstLineCount = readStatus().lineCount() + 2;
        await().atMost(WAIT_TIMEOUT)
                .until(
                        this::readStatus,
                        status -> status.lineCount() >= firstLineCount
                                && status.answerCount() > 0
                                && status.inFlightCount() < MAX_IN_FLIGHT_COUNT);
    }

    /** Waits until every group is healthy, and both operations and moves are completing. */
    public void waitForRecovery() {
        cluster.waitUntilHealthy();
        long moveCount = readStatus().moveCount();
        waitForAnswers();
        if (hasMoves) {
            await().atMost(WAIT_TIMEOUT).until(this::readStatus, status -> status.moveCount() >= moveCount + 2);
        }
        if (features != null) {
            features.waitForTrade();
            features.startSplit();
        }
    }

    /** See {@link FeatureLoad#runForcedRecovery}. */
    void runForcedRecovery(Runnable recovery) {
        if (features == null) {
            recovery.run();
        } else {
            features.runForcedRecovery(recovery);
        }
    }

    /** Ends the load, checks its history against the live cluster, and returns the report of {@code bench}. */
    public JsonNode stopAndVerify() throws IOException {
        Files.createFile(stopFile);
        JsonNode report = bench.waitForExit().assertSuccess().parseJson();
        JsonNode verdict = cluster.runCommand("verify", historyFile, "--json")
                .assertSuccess()
                .parseJson();
        assertThat(verdict.get("acknowledgedPurchaseCount").asLong()).isPositive();
        assertThat(verdict.get("liveReadCount").asLong()).isPositive();
        assertThat(verdict.get("unknownPurchaseCount").asLong()).isZero();
        assertThat(report.at("/moves/completedCount").asLong() > 0).isEqualTo(hasMoves);
        if (features != null) {
            features.stopAndVerify();
        }
        cluster.waitForStatus(status -> status.get("shards")
                .valueStream()
                .allMatch(shard -> shard.get("served").asBoolean()));
        return report;
    }

    @Override
    public void close() {
        bench.close();
        if (features != null) {
            features.close();
        }
    }

    private Status readStatus() {
        String output = bench.readOutput();
        assertThat(bench.isRunning())
                .as("bench is running; its output:%n%s", output)
                .isTrue();
        Status status = new Status(0, 0, 0, 0);
        for (var matcher = STATUS_LINE.matcher(output); matcher.find(); ) {
            status = new Status(
                    status.lineCount() + 1,
                    parseCount(matcher.group(1)),
                    parseCount(matcher.group(2)),
                    parseCount(matcher.group(3)));
        }
        return status;
    }

    private static long parseCount(String text) {
        return Long.parseLong(text.replace(",", ""));
    }
}
