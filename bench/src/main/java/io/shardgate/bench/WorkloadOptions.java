package io.shardgate.bench;

import static io.shardgate.bench.OptionChecks.checkRange;
import static java.util.Objects.requireNonNullElse;

import io.shardgate.bench.driver.Dataset;
import io.shardgate.bench.load.LoadStream;
import io.shardgate.bench.load.Mix;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe the load. A scenario supplies the defaults that differ between scenarios. */
public final class WorkloadOptions {
    private static final int RATE_PER_THREAD = 150_000;
    private static final int CONCURRENCY_PER_THREAD = 512;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Operations per second. Default: 2000; hot-shard: 8000; failover: 20000.")
    private @Nullable Double rate;

    @Option(
            names = "--concurrency",
            paramLabel = "N",
            description = "Closed loop: keep N operations in flight, to find saturation.")
    private @Nullable Integer concurrency;

    @Option(names = "--duration", description = "Length of each measured phase. Default: 10s.")
    private Duration duration = Duration.ofSeconds(10);

    @Option(names = "--stop-file", paramLabel = "FILE", description = "End a phase before --duration once FILE exists.")
    private @Nullable Path stopFile;

    @Option(
            names = "--warm-up",
            description = "Load before the first phase; checked, but not measured. Default: 3s; failover: 30s.")
    private @Nullable Duration warmUp;

    @Option(names = "--players", paramLabel = "N", description = "Default: 10000.")
    private int playerCount = 10_000;

    @Option(
            names = "--sessions",
            paramLabel = "N",
            description = "Default: one for each player and thread; lag-spike: 2000000.")
    private @Nullable Integer sessionCount;

    @Option(names = "--zipf", paramLabel = "X", description = "Skew, from 0 (uniform) to below 1. Default: 0.99.")
    private double zipfExponent = 0.99;

    @Option(names = "--write-share", paramLabel = "X", description = "Share of purchases. Default: 0.15.")
    private double writeShare = 0.15;

    @Option(
            names = "--recent-read-share",
            paramLabel = "X",
            description = "Share of reads that follow the session's purchase within 1s. Default: 0; lag-spike: 0.5.")
    private @Nullable Double recentReadShare;

    @Option(names = "--other-read-share", paramLabel = "X", description = "Reads of other players. Default: 0.1.")
    private double otherReadShare = 0.1;

    @Option(names = "--inventory-read-share", paramLabel = "X", description = "Reads of inventories. Default: 0.02.")
    private double inventoryReadShare = 0.02;

    @Option(names = "--fresh-read-share", paramLabel = "X", description = "Reads with FRESH. Default: 0.01.")
    private double freshReadShare = 0.01;

    @Option(names = "--login-share", paramLabel = "X", description = "Reads with the token NEW. Default: 0.01.")
    private double loginShare = 0.01;

    @Option(names = "--resend-share", paramLabel = "X", description = "Purchases that are sent twice. Default: 0.01.")
    private double resendShare = 0.01;

    @Option(names = "--failed-guard-share", paramLabel = "X", description = "Unaffordable purchases. Default: 0.01.")
    private double failedGuardShare = 0.01;

    @Option(names = "--profile-size", paramLabel = "SIZE", description = "Size of 16 fields. Default: 1KiB.")
    private ByteSize profileSize = new ByteSize(1024);

    @Option(names = "--inventory-items", paramLabel = "N", description = "Fields of an inventory. Default: 8.")
    private int itemCount = 8;

    @Option(names = "--value-size", paramLabel = "SIZE", description = "Each purchase also writes a value this large.")
    private ByteSize saveSize = new ByteSize(0);

    @Option(
            names = "--dataset",
            paramLabel = "NAME",
            description = "Prefix of the keys, to reuse players or share them between generators. Default: random.")
    private @Nullable String datasetName;

    @Option(names = "--threads", paramLabel = "N", description = "Pairs of load and I/O threads. Default: by the rate.")
    private @Nullable Integer threadCount;

    @Option(names = "--max-in-flight", paramLabel = "N", description = "Limit of the open loop. Default: 100000.")
    private int maxInFlightCount = 100_000;

    @Option(names = "--generator-index", paramLabel = "I", description = "Only index 0 (default) moves and adds lag.")
    private int generatorIndex;

    @Option(names = "--generator-count", paramLabel = "N", description = "Generators that share --dataset. Default: 1.")
    private int generatorCount = 1;

    public boolean isStopRequested() {
        return stopFile != null && Files.exists(stopFile);
    }

    public Duration getDuration() {
        return duration;
    }

    public Duration getWarmUp(Duration defaultWarmUp) {
        return requireNonNullElse(warmUp, defaultWarmUp);
    }

    public int getPlayerCount() {
        return playerCount;
    }

    public int getGeneratorIndex() {
        return generatorIndex;
    }

    public int getGeneratorCount() {
        return generatorCount;
    }

    public double getRate(double defaultRate) {
        return requireNonNullElse(rate, defaultRate);
    }

    public int getSessionCount(int defaultCount) {
        return requireNonNullElse(sessionCount, defaultCount);
    }

    public Mix createMix(double defaultRecentReadShare) {
        return new Mix(
                writeShare,
                requireNonNullElse(recentReadShare, defaultRecentReadShare),
                otherReadShare,
                inventoryReadShare,
                freshReadShare,
                loginShare,
                resendShare,
                failedGuardShare,
                zipfExponent);
    }

    /** {@code preparedSessionCount} sessions get a token before the load; with 0, sessions start at their first use. */
    public LoadStream createStream(String name, int[] playerIds, double streamRate, int preparedSessionCount, Mix mix) {
        int defaultSessionCount = (int) Math.min((long) playerIds.length * getThreadCount(), Integer.MAX_VALUE);
        return new LoadStream(
                name,
                playerIds,
                preparedSessionCount > 0 ? preparedSessionCount : getSessionCount(defaultSessionCount),
                preparedSessionCount > 0,
                concurrency == null ? streamRate : 0,
                requireNonNullElse(concurrency, maxInFlightCount),
                getThreadCount(),
                mix);
    }

    int getThreadCount() {
        double neededCount =
                concurrency != null ? (double) concurrency / CONCURRENCY_PER_THREAD : getRate(0) / RATE_PER_THREAD;
        int maxCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 4);
        return requireNonNullElse(threadCount, Math.clamp((long) Math.ceil(neededCount), 1, maxCount));
    }

    Dataset createDataset() {
        String name = requireNonNullElse(datasetName, HexFormat.of().toHexDigits(new SecureRandom().nextInt()));
        return new Dataset(
                new Dataset.Parameters(name, profileSize.toSaturatedInt(), itemCount, saveSize.toSaturatedInt()));
    }

    void checkOptions() {
        checkRange("--rate", getRate(1), 1, 100_000_000);
        checkRange("--concurrency", requireNonNullElse(concurrency, 1), 1, 10_000_000);
        checkRange("--duration in milliseconds", duration.toMillis(), 1, Integer.MAX_VALUE);
        checkRange("--players", playerCount, 1, 100_000_000);
        checkRange("--sessions", getSessionCount(1), 1, 100_000_000);
        checkRange("--threads", getThreadCount(), 1, 256);
        checkRange("--max-in-flight", maxInFlightCount, 1, 10_000_000);
        checkRange("--generator-count", generatorCount, 1, 1024);
        checkRange("--generator-index", generatorIndex, 0, generatorCount - 1L);
        checkRange("--write-share", writeShare, 0, 1);
        checkRange("--recent-read-share", requireNonNullElse(recentReadShare, 0.0), 0, 1);
        checkRange("--other-read-share", otherReadShare, 0, 1);
        checkRange("--inventory-read-share", inventoryReadShare, 0, 1);
        checkRange("--fresh-read-share", freshReadShare, 0, 1);
        checkRange("--login-share", loginShare, 0, 1);
        checkRange("--resend-share", resendShare, 0, 1);
        checkRange("--failed-guard-share", failedGuardShare, 0, 1);
        createMix(0);
        if (rate != null && concurrency != null) {
            throw new IllegalArgumentException("--rate and --concurrency exclude each other");
        }
        if (generatorCount > 1 && datasetName == null) {
            throw new IllegalArgumentException(
                    "--generator-count=" + generatorCount + " needs the same --dataset NAME on every generator");
        }
    }
}
