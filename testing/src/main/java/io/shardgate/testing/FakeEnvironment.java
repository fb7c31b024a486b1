package io.shardgate.testing;

import io.shardgate.core.message.Message;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.Metrics;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.core.topology.Location;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/** A manual clock, and a network that records messages instead of delivering them. */
public final class FakeEnvironment implements Environment, Metrics {
    public record SentMessage<M extends Message>(String address, M message) {}

    private record Timer(long dueNanos, long timerId, Runnable task) {}

    private final PriorityQueue<Timer> timers =
            new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos).thenComparingLong(Timer::timerId));
    private final ArrayDeque<Runnable> deferredTasks = new ArrayDeque<>();
    private final Map<String, Peer> peers = new HashMap<>();
    private final Map<String, Long> counters = new HashMap<>();
    private final List<SentMessage<Message>> sentMessages = new ArrayList<>();
    private final RandomGenerator random;
    private Location location = Location.UNKNOWN;

    private long nowNanos = -TimeUnit.SECONDS.toNanos(1);
    private long lastTimerId;
    private boolean arePeersWritable = true;

    public FakeEnvironment(long seed) {
        random = new SplittableRandom(seed);
    }

    public void advanceMillis(long durationMillis) {
        long endNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(durationMillis);
        runDeferredTasks();
        while (!timers.isEmpty() && timers.peek().dueNanos() <= endNanos) {
            Timer timer = timers.remove();
            nowNanos = timer.dueNanos();
            timer.task().run();
            runDeferredTasks();
        }
        nowNanos = endNanos;
    }

    public void runDeferredTasks() {
        while (!deferredTasks.isEmpty()) {
            deferredTasks.remove().run();
        }
    }

    /** Removes and returns the recorded messages of {@code type}. */
    public <M extends Message> List<SentMessage<M>> takeMessages(Class<M> type) {
        List<SentMessage<M>> taken = sentMessages.stream()
                .filter(sent -> type.isInstance(sent.message()))
                .map(sent -> new SentMessage<>(sent.address(), type.cast(sent.message())))
                .toList();
        sentMessages.removeIf(sent -> type.isInstance(sent.message()));
        return taken;
    }

    public void setLocation(Location location) {
        this.location = location;
    }

    public void setPeersWritable(boolean isWritable) {
        arePeersWritable = isWritable;
    }

    public int getTimerCount() {
        return timers.size();
    }

    public long getCounter(String name, String... labels) {
        return counters.getOrDefault(name + List.of(labels), 0L);
    }

    @Override
    public long getNanoTime() {
        return nowNanos;
    }

    @Override
    public long getWallClockMillis() {
        return 1_800_000_000_000L + TimeUnit.NANOSECONDS.toMillis(nowNanos);
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public void scheduleTask(long delayNanos, Runnable task) {
        timers.add(new Timer(nowNanos + delayNanos, ++lastTimerId, task));
    }

    @Override
    public void deferTask(Runnable task) {
        deferredTasks.add(task);
    }

    @Override
    public Peer getPeer(String nodeId, String address) {
        return getCoordinatorPeer(address);
    }

    @Override
    public Peer getCoordinatorPeer(String address) {
        return peers.computeIfAbsent(address, _ -> new Peer() {
            @Override
            public void sendMessage(Message message) {
                sentMessages.add(new SentMessage<>(address, message));
            }

            @Override
            public boolean isWritable() {
                return arePeersWritable;
            }
        });
    }

    @Override
    public <T> void runBlocking(WorkerLane lane, Callable<T> task, Consumer<T> callback) {

        scheduleTask(TimeUnit.MILLISECONDS.toNanos(1), () -> {
            try {
                callback.accept(task.call());
            } catch (Exception e) {
                throw new AssertionError("a task of lane=" + lane + " failed", e);
            }
        });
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
        return increment -> counters.merge(name + List.of(labels), increment, Long::sum);
    }

    @Override
    public LongConsumer createTimer(String name, String help, String... labels) {
        return _ -> {};
    }

    @Override
    public void registerGauge(String name, String help, DoubleSupplier value, String... labels) {}

    @Override
    public Location getLocation() {
        return location;
    }
}
