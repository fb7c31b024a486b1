package io.shardgate.bench.load;

import io.shardgate.bench.driver.Dataset;
import io.shardgate.bench.driver.Driver;
import io.shardgate.bench.driver.Driver.DriverSession;
import io.shardgate.bench.driver.Items;
import io.shardgate.bench.driver.Request;
import io.shardgate.bench.driver.Request.Answer;
import io.shardgate.bench.driver.Request.Purchase;
import io.shardgate.bench.history.Operation;
import io.shardgate.bench.history.Operation.Kind;
import io.shardgate.bench.load.LatencyLog.StreamLogs;
import io.shardgate.protocol.RequestIds;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What all threads of one generator share. */
public final class LoadContext {
    private static final long PRICES_PER_ITEM = 1 << 16;
    private static final String PERMANENT_ID_PREFIX = "receipt-";

    public final Driver driver;
    public final Dataset dataset;
    public final int generatorIndex;
    public final LongAdder answerCount = new LongAdder();
    public final LongAdder errorCount = new LongAdder();

    /** The successful logins of cold real players. */
    public final LongAdder loginCount = new LongAdder();

    private final Supplier<Consumer<Operation>> historySinks;
    private final long originNanos = System.nanoTime();
    private final AtomicLong lastSessionId = new AtomicLong();
    private final AtomicLong lastPurchaseId = new AtomicLong();
    private final AtomicReferenceArray<@Nullable WriteWindow> windowsByShard;
    private final Map<String, Double> rateFactors = new ConcurrentHashMap<>();
    private final Map<String, StreamLogs> logsByStream = new ConcurrentHashMap<>();
    private final Map<String, AtomicReference<PlayerSet>> playersByStream = new ConcurrentHashMap<>();
    private volatile Phase phase = new Phase();
    private volatile List<Integer> shardGroupIds = List.of();
    private volatile double permanentIdShare;

    /** A session with its ID in the history. */
    public record GameSession(long id, DriverSession driverSession) {}

    /** Players, busiest first, and the shard of each. */
    record PlayerSet(int[] playerIds, int[] shardIds) {}

    /** {@code historySinks} creates a thread-safe receiver of operations for each busy thread. */
    public LoadContext(Driver driver, Dataset dataset, int generatorIndex, Supplier<Consumer<Operation>> historySinks) {
        this.driver = driver;
        this.dataset = dataset;
        this.generatorIndex = generatorIndex;
        this.historySinks = historySinks;
        windowsByShard = new AtomicReferenceArray<>(driver.getShardCount());
    }

    /** Starts a session of {@code sessionDriver}, which may be another than {@link #driver}. */
    public GameSession createSession(Driver sessionDriver) {
        return new GameSession(lastSessionId.incrementAndGet(), sessionDriver.createSession());
    }

    public Purchase createPurchase(RandomGenerator random, boolean isAffordable) {
        byte[] requestId = RequestIds.generateUuidV7(System.currentTimeMillis(), random);
        String prefix = random.nextDouble() < permanentIdShare ? PERMANENT_ID_PREFIX : "";
        int itemIndex = random.nextInt(dataset.getParameters().itemCount());
        long price = random.nextLong(1, PRICES_PER_ITEM) * Dataset.PRICE_MODULUS + itemIndex;
        return new Purchase(
                lastPurchaseId.incrementAndGet(),
                prefix + new String(requestId, StandardCharsets.US_ASCII),
                isAffordable ? price : 2 * Dataset.INITIAL_GOLD,
                itemIndex,
                Items.NO_ID);
    }

    public int computeShardId(int playerId) {
        return dataset.computeShardId(playerId, driver.getShardCount());
    }

    public void setPermanentIdShare(double permanentIdShare) {
        this.permanentIdShare = permanentIdShare;
    }

    public void setPhase(Phase phase) {
        this.phase = phase;
    }

    /**
     * Multiplies the rate of an open-loop stream from now on. Its requests that are overdue then are never sent. The
     * factor 0 also pauses a closed loop.
     */
    public void setRateFactor(String streamName, double factor) {
        rateFactors.put(streamName, factor);
    }

    /** Directs a stream of small players to {@code playerIds} from now on. They must exist. */
    public void replacePlayers(String streamName, int[] playerIds) {
        getPlayers(streamName)
                .set(new PlayerSet(
                        playerIds,
                        Arrays.stream(playerIds).map(this::computeShardId).toArray()));
    }

    AtomicReference<PlayerSet> getPlayers(String streamName) {
        return playersByStream.computeIfAbsent(streamName, _ -> new AtomicReference<>());
    }

    /** Logs each answered request of a stream. Call it before the stream's workers are created. */
    public StreamLogs enableLatencyLogs(String streamName) {
        return logsByStream.computeIfAbsent(
                streamName, _ -> new StreamLogs(new LatencyLog(), new LatencyLog(), new LatencyLog()));
    }

    @Nullable
    StreamLogs findLatencyLogs(String streamName) {
        return logsByStream.get(streamName);
    }

    double getRateFactor(String streamName) {
        return rateFactors.getOrDefault(streamName, 1.0);
    }

    public void setShardGroupIds(List<Integer> shardGroupIds) {
        this.shardGroupIds = shardGroupIds;
    }

    /** Starts to summarize the shard's writes, until {@link #endWindow}. */
    public WriteWindow beginWindow(int shardId) {
        WriteWindow window = new WriteWindow(System.nanoTime());
        windowsByShard.set(shardId, window);
        return window;
    }

    public void endWindow(int shardId, WriteWindow window) {
        windowsByShard.compareAndSet(shardId, window, null);
        window.endWindow(System.nanoTime());
    }

    Phase getPhase() {
        return phase;
    }

    @Nullable
    WriteWindow findWindow(int shardId) {
        return windowsByShard.get(shardId);
    }

    /** Returns -1 if the topology is unknown. */
    int getGroupId(int shardId) {
        List<Integer> groupIds = shardGroupIds;
        return shardId < groupIds.size() ? groupIds.get(shardId) : -1;
    }

    Consumer<Operation> createHistorySink() {
        return historySinks.get();
    }

    /** The times are values of {@link System#nanoTime}. */
    Operation createOperation(
            Kind kind, Request request, int shardId, long sessionId, long startNanos, long endNanos, Answer answer) {
        return new Operation(
                generatorIndex,
                kind,
                answer.outcome(),
                dataset.getKnownShards().findShardId(shardId, dataset, request.playerId),
                request.playerId,
                sessionId,
                startNanos - originNanos,
                endNanos - originNanos,
                kind.isWrite() ? request.getPurchase().id() : 0,
                kind.isWrite() ? request.getPurchase().price() : 0,
                answer.purchaseCount(),
                answer.gold(),
                answer.itemTotal(),
                answer.content(),
                request.itemId);
    }
}
