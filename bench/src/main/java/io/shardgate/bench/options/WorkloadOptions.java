package io.shardgate.bench.options;

import static io.shardgate.bench.options.OptionChecks.checkRange;
import static java.util.Objects.requireNonNullElse;

import io.shardgate.bench.ByteSize;
import io.shardgate.bench.driver.Dataset;
import io.shardgate.bench.driver.SizeRange;
import io.shardgate.bench.load.ActivePlayers;
import io.shardgate.bench.load.LoadContext;
import io.shardgate.bench.load.LoadStream;
import io.shardgate.bench.load.Mix;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe the load. A scenario supplies the defaults that differ between scenarios. */
public final class WorkloadOptions {
    private static final int RATE_PER_THREAD = 150_000;
    private static final int CONCURRENCY_PER_THREAD = 512;
    private static final ByteSize REAL_PLAYER_SIZE = new ByteSize(300_000);
    private static final SizeRange REAL_SAVE_SIZES = SizeRange.createFixed(4096);
    private static final int PLAYERS_PER_ACTIVE_PLAYER = 20;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Operations per second. Default: 2000; hot-shard: 8000; failover: 20000; real-players: 6400.")
    private @Nullable Double rate;

    @Option(
            names = "--concurrency",
            paramLabel = "N",
            description = "Closed loop: keep N operations in flight, to find saturation.")
    private @Nullable Integer concurrency;

    @Option(names = "--duration", description = "Length of each measured phase. Default: 10s; mass-deletion: 90s.")
    private @Nullable Duration duration;

    @Option(names = "--stop-file", paramLabel = "FILE", description = "End a phase before --duration once FILE exists.")
    private @Nullable Path stopFile;

    @Option(
            names = "--warm-up",
            description = "Load before the first phase; checked, but not measured. Default: 3s; failover: 30s.")
    private @Nullable Duration warmUp;

    @Option(
            names = "--players",
            paramLabel = "N",
            description = "Default: 10000; hot-shard, on the other shards: 500 real ones.")
    private @Nullable Integer playerCount;

    @Option(
            names = "--player-size",
            paramLabel = "SIZE",
            description = "Use real players of this mean size, with inventories of JSON items. Default: small"
                    + " players; real-players and the overload scenarios: 300KB.")
    private ByteSize playerSize = new ByteSize(0);

    @Option(
            names = "--active-players",
            paramLabel = "N",
            description = "Real players who are logged in at a time. Default: one in 20.")
    private @Nullable Integer activePlayerCount;

    @Option(names = "--cold-start", description = "The first active real players start without a login.")
    private boolean isColdStart;

    @Option(
            names = "--load-concurrency",
            paramLabel = "N",
            description = "Players that are created or finally read at a time. Default: by their size.")
    private int loadConcurrency;

    @Option(
            names = "--trade-share",
            paramLabel = "X",
            description = "Real players' writes that replace an item. Default: 0.32; hot-shard: 0.")
    private @Nullable Double tradeShare;

    @Option(
            names = "--save-share",
            paramLabel = "X",
            description = "Real players' writes that save the game. Default: 0.02; hot-shard: 0.")
    private @Nullable Double saveShare;

    @Option(
            names = "--sessions",
            paramLabel = "N",
            description = "Default: one for each player and thread; lag-spike: 2000000.")
    private @Nullable Integer sessionCount;

    @Option(
            names = "--zipf",
            paramLabel = "X",
            description =
                    "Skew, from 0 (uniform) to below 1." + " Default: 0.99; real players outside a hot shard: 0.6.")
    private @Nullable Double zipfExponent;

    @Option(names = "--write-share", paramLabel = "X", description = "Share of purchases. Default: 0.15.")
    private double writeShare = 0.15;

    @Option(
            names = "--recent-read-share",
            paramLabel = "X",
            description = "Share of reads that follow the session's purchase within 1s. Default: 0; lag-spike: 0.5.")
    private @Nullable Double recentReadShare;

    @Option(names = "--other-read-share", paramLabel = "X", description = "Reads of other players. Default: 0.1.")
    private double otherReadShare = 0.1;

    @Option(
            names = "--inventory-read-share",
            paramLabel = "X",
            description = "Reads of inventories. Default: 0.02; real players, who read one item: 0.5.")
    private @Nullable Double inventoryReadShare;

    @Option(names = "--fresh-read-share", paramLabel = "X", description = "Reads with FRESH. Default: 0.01.")
    private double freshReadShare = 0.01;

    @Option(
            names = "--login-share",
            paramLabel = "X",
            description = "Reads with the token NEW. Default: 0.01; real players: 0.0059.")
    private @Nullable Double loginShare;

    @Option(names = "--resend-share", paramLabel = "X", description = "Purchases that are sent twice. Default: 0.01.")
    private double resendShare = 0.01;

    @Option(names = "--failed-guard-share", paramLabel = "X", description = "Unaffordable purchases. Default: 0.01.")
    private double failedGuardShare = 0.01;

    @Option(names = "--profile-size", paramLabel = "SIZE", description = "Size of 16 fields. Default: 1KiB.")
    private ByteSize profileSize = new ByteSize(1024);

    @Option(names = "--inventory-items", paramLabel = "N", description = "Fields of an inventory. Default: 8.")
    private int itemCount = 8;

    @Option(
            names = "--item-size",
            split = ",",
            paramLabel = "SIZE",
            description = "Real players' items are random bytes of this size, or of a range such as 64B,4KB."
                    + " Default: JSON of 166 bytes.")
    private List<ByteSize> itemSizes = new ArrayList<>();

    @Option(
            names = "--permanent-id-share",
            paramLabel = "X",
            description = "Purchases with a permanent request ID instead of a UUIDv7. Default: 0.")
    private double permanentIdShare;

    @Option(names = "--no-splits", description = "Assume that no shard splits, as clients before release 0.3.0 need.")
    private boolean areSplitsIgnored;

    @Option(
            names = "--value-size",
            split = ",",
            paramLabel = "SIZE",
            description = "Each purchase also writes a value this large."
                    + " For real players, the size of the saved game, or a range. Default: 4KiB.")
    private List<ByteSize> saveSizes = new ArrayList<>();

    @Option(
            names = "--dataset",
            paramLabel = "NAME",
            description = "Prefix of the keys, to reuse players or share them between generators. Default: random.")
    private @Nullable String datasetName;

    @Option(
            names = "--pool",
            paramLabel = "NAME",
            description = "Keep the players in this pool. Shard numbers then count from its first shard.")
    private @Nullable String poolName;

    @Option(names = "--threads", paramLabel = "N", description = "Pairs of load and I/O threads. Default: by the rate.")
    private @Nullable Integer threadCount;

    @Option(names = "--max-in-flight", paramLabel = "N", description = "Limit of the open loop. Default: 100000.")
    private int maxInFlightCount = LoadStream.DEFAULT_MAX_IN_FLIGHT_COUNT;

    @Option(names = "--generator-index", paramLabel = "I", description = "Only index 0 (default) moves and adds lag.")
    private int generatorIndex;

    @Option(names = "--generator-count", paramLabel = "N", description = "Generators that share --dataset. Default: 1.")
    private int generatorCount = 1;

    private int defaultConcurrency;

    /** Makes real players the default. */
    public void useRealPlayers() {
        if (!hasRealPlayers()) {
            playerSize = REAL_PLAYER_SIZE;
        }
    }

    /** For a scenario that runs a closed loop even without {@code --concurrency}. */
    public void setDefaultConcurrency(int defaultConcurrency) {
        this.defaultConcurrency = defaultConcurrency;
    }

    public int getConcurrency() {
        return requireNonNullElse(concurrency, defaultConcurrency);
    }

    public int getMaxInFlightCount() {
        return maxInFlightCount;
    }

    /** Returns 0 for the default. */
    public int getLoadConcurrency() {
        return loadConcurrency;
    }

    public boolean isStopRequested() {
        return stopFile != null && Files.exists(stopFile);
    }

    public Duration getDuration() {
        return getDuration(Duration.ofSeconds(10));
    }

    public Duration getDuration(Duration defaultDuration) {
        return requireNonNullElse(duration, defaultDuration);
    }

    public Duration getWarmUp(Duration defaultWarmUp) {
        return requireNonNullElse(warmUp, defaultWarmUp);
    }

    public int getPlayerCount() {
        return getPlayerCount(10_000);
    }

    public int getPlayerCount(int defaultCount) {
        return requireNonNullElse(playerCount, defaultCount);
    }

    public int getGeneratorIndex() {
        return generatorIndex;
    }

    public int getGeneratorCount() {
        return generatorCount;
    }

    public double getZipfExponent(double defaultExponent) {
        return requireNonNullElse(zipfExponent, defaultExponent);
    }

    public double getRate(double defaultRate) {
        return requireNonNullElse(rate, defaultRate);
    }

    public int getSessionCount(int defaultCount) {
        return requireNonNullElse(sessionCount, defaultCount);
    }

    public Mix createMix(double defaultRecentReadShare) {
        return buildMix(defaultRecentReadShare, hasRealPlayers());
    }

    /** Returns the mix of a hot shard, where by default real players too are highly skewed and only purchase. */
    public Mix createHotMix() {
        return buildMix(0, false);
    }

    /**
     * Creates a stream. Of small players, {@code preparedSessionCount} sessions get a token before the load; with 0,
     * sessions start at their first use.
     */
    public LoadStream createStream(
            LoadContext context, String name, int[] playerIds, double streamRate, int preparedSessionCount, Mix mix) {
        int defaultSessionCount = (int) Math.min((long) playerIds.length * getThreadCount(), Integer.MAX_VALUE);
        int activeCount =
                requireNonNullElse(activePlayerCount, Math.ceilDiv(playerIds.length, PLAYERS_PER_ACTIVE_PLAYER));
        return new LoadStream(
                name,
                playerIds,
                preparedSessionCount > 0 ? preparedSessionCount : getSessionCount(defaultSessionCount),
                hasRealPlayers() ? !isColdStart : preparedSessionCount > 0,
                concurrency == null ? streamRate : 0,
                requireNonNullElse(concurrency, maxInFlightCount),
                getThreadCount(),
                mix,
                hasRealPlayers() ? new ActivePlayers(context, context.driver, playerIds, activeCount) : null);
    }

    private boolean hasRealPlayers() {
        return playerSize.byteCount() > 0;
    }

    private Mix buildMix(double defaultRecentReadShare, boolean hasItemChurn) {
        double recentShare = requireNonNullElse(recentReadShare, defaultRecentReadShare);
        if (hasRealPlayers() && recentShare > 0) {
            throw new IllegalArgumentException("--recent-read-share=" + recentShare + " must be 0 for real players");
        }
        return new Mix(
                writeShare,
                recentShare,
                otherReadShare,
                requireNonNullElse(inventoryReadShare, hasRealPlayers() ? 0.5 : 0.02),
                freshReadShare,
                requireNonNullElse(loginShare, hasRealPlayers() ? 0.0059 : 0.01),
                resendShare,
                failedGuardShare,
                requireNonNullElse(zipfExponent, hasItemChurn ? 0.6 : 0.99),
                requireNonNullElse(tradeShare, hasItemChurn ? 0.32 : 0),
                requireNonNullElse(saveShare, hasItemChurn ? 0.02 : 0),
                0);
    }

    public int getThreadCount() {
        double neededCount = getConcurrency() > 0
                ? (double) getConcurrency() / CONCURRENCY_PER_THREAD
                : getRate(0) / RATE_PER_THREAD;
        int maxCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 4);
        return requireNonNullElse(threadCount, Math.clamp((long) Math.ceil(neededCount), 1, maxCount));
    }

    public Dataset createDataset() {
        String name = requireNonNullElse(datasetName, HexFormat.of().toHexDigits(new SecureRandom().nextInt()));
        Dataset dataset = new Dataset(new Dataset.Parameters(
                poolName == null ? name : "@" + poolName + ":" + name,
                profileSize.toSaturatedInt(),
                itemCount,
                convertToRange("--value-size", saveSizes, hasRealPlayers() ? REAL_SAVE_SIZES : SizeRange.NONE),
                playerSize.toSaturatedInt(),
                convertToRange("--item-size", itemSizes, SizeRange.NONE)));
        dataset.getKnownShards().setEnabled(!areSplitsIgnored);
        return dataset;
    }

    private static SizeRange convertToRange(String optionName, List<ByteSize> sizes, SizeRange defaultRange) {
        checkRange("the number of sizes in " + optionName, sizes.size(), 0, 2);
        return sizes.isEmpty()
                ? defaultRange
                : new SizeRange(
                        sizes.getFirst().toSaturatedInt(), sizes.getLast().toSaturatedInt());
    }

    public double getPermanentIdShare() {
        return permanentIdShare;
    }

    public void checkOptions() {
        checkRange("--rate", getRate(1), 1, 100_000_000);
        checkRange("--concurrency", requireNonNullElse(concurrency, 1), 1, 10_000_000);
        checkRange("--duration in milliseconds", getDuration().toMillis(), 1, Integer.MAX_VALUE);
        checkRange("--players", getPlayerCount(), 1, 100_000_000);
        checkRange("--sessions", getSessionCount(1), 1, 100_000_000);
        checkRange("--threads", getThreadCount(), 1, 256);
        checkRange("--max-in-flight", maxInFlightCount, 1, 10_000_000);
        checkRange("--generator-count", generatorCount, 1, 1024);
        checkRange("--generator-index", generatorIndex, 0, generatorCount - 1L);
        checkRange("--write-share", writeShare, 0, 1);
        checkRange("--recent-read-share", requireNonNullElse(recentReadShare, 0.0), 0, 1);
        checkRange("--other-read-share", otherReadShare, 0, 1);
        checkRange("--inventory-read-share", requireNonNullElse(inventoryReadShare, 0.0), 0, 1);
        checkRange("--fresh-read-share", freshReadShare, 0, 1);
        checkRange("--login-share", requireNonNullElse(loginShare, 0.0), 0, 1);
        checkRange("--trade-share", requireNonNullElse(tradeShare, 0.0), 0, 1);
        checkRange("--save-share", requireNonNullElse(saveShare, 0.0), 0, 1);
        checkRange("--active-players", requireNonNullElse(activePlayerCount, 1), 1, 100_000_000);
        checkRange("--load-concurrency", loadConcurrency, 0, 100_000);
        checkRange("--resend-share", resendShare, 0, 1);
        checkRange("--failed-guard-share", failedGuardShare, 0, 1);
        checkRange("--permanent-id-share", permanentIdShare, 0, 1);
        createMix(0);
        if (!hasRealPlayers()
                && (activePlayerCount != null || isColdStart || tradeShare != null || saveShare != null)) {
            throw new IllegalArgumentException(
                    "--active-players, --cold-start, --trade-share and --save-share need --player-size");
        }
        if (rate != null && concurrency != null && defaultConcurrency == 0) {
            throw new IllegalArgumentException("--rate and --concurrency exclude each other");
        }
        if (generatorCount > 1 && datasetName == null) {
            throw new IllegalArgumentException(
                    "--generator-count=" + generatorCount + " needs the same --dataset NAME on every generator");
        }
    }
}
