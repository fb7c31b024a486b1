package io.shardgate.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.shardgate.coordinator.metadata.MetadataStore;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.Metrics;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.WorkerLane;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/** An environment with a manual clock, and a metadata store whose writes take one millisecond. */
final class FakeEnvironment implements Environment, Metrics, MetadataStore {
    private record Task(long dueNanos, long order, Runnable action) {}

    final Map<String, byte[]> contents = new TreeMap<>();
    /** While set, no write completes, as on a coordinator that was deposed and does not know it yet. */
    boolean isStoreBlocked;

    int quorumSize = 2;

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::order));
    private final RandomGenerator random = new SplittableRandom(1);
    private Listener listener;
    private long nanos;
    private long taskCount;
    private int electionCount;

    void advanceTime(long millis) {
        long endNanos = nanos + MILLISECONDS.toNanos(millis);
        while (!tasks.isEmpty() && tasks.peek().dueNanos() <= endNanos) {
            Task task = tasks.remove();
            nanos = Math.max(nanos, task.dueNanos());
            task.action().run();
        }
        nanos = endNanos;
    }

    /** Deposes the coordinator and elects it again, with the current contents. */
    void reelectCoordinator() {
        electionCount++;
        listener.handleDeposed();
        listener.handleElected(new TreeMap<>(contents));
    }

    void reelectWith(Map<String, byte[]> otherContents) {
        contents.clear();
        contents.putAll(otherContents);
        reelectCoordinator();
    }

    void setCandidates(String... candidateIds) {
        listener.handleCandidates(List.of(candidateIds));
    }

    @Override
    public int getCoordinatorCount() {
        return 3;
    }

    @Override
    public int getQuorumSize() {
        return quorumSize;
    }

    @Override
    public void joinElection(Listener newListener) {
        listener = newListener;
    }

    @Override
    public void writeEntries(Map<String, byte[]> updates, List<String> deletedKeys, Runnable onDurable) {
        int writerElection = electionCount;
        scheduleTask(MILLISECONDS.toNanos(1), () -> {
            if (!isStoreBlocked && writerElection == electionCount) {
                contents.putAll(updates);
                deletedKeys.forEach(contents::remove);
                onDurable.run();
            }
        });
    }

    @Override
    public long getNanoTime() {
        return nanos;
    }

    @Override
    public long getWallClockMillis() {
        return NANOSECONDS.toMillis(nanos);
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public void scheduleTask(long delayNanos, Runnable task) {
        tasks.add(new Task(nanos + delayNanos, taskCount++, task));
    }

    @Override
    public void deferTask(Runnable task) {
        scheduleTask(0, task);
    }

    @Override
    public Peer getPeer(String nodeId, String address) {
        return getCoordinatorPeer(address);
    }

    @Override
    public Peer getCoordinatorPeer(String address) {
        throw new AssertionError("the coordinator opens no connection, but asked for " + address);
    }

    @Override
    public <T> void runBlocking(WorkerLane lane, Callable<T> task, Consumer<T> callback) {
        throw new AssertionError("the coordinator runs no blocking task");
    }

    @Override
    public double getUtilization() {
        return 0;
    }

    @Override
    public Metrics getMetrics() {
        return this;
    }

    @Override
    public LongConsumer createCounter(String name, String help, String... labels) {
        return _ -> {};
    }

    @Override
    public LongConsumer createTimer(String name, String help, String... labels) {
        return _ -> {};
    }

    @Override
    public void registerGauge(String name, String help, DoubleSupplier value, String... labels) {}
}
