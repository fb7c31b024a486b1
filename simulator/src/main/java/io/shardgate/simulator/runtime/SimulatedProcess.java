package io.shardgate.simulator.runtime;

import static io.shardgate.simulator.runtime.Durations.MICROSECOND;
import static java.util.Objects.requireNonNull;

import io.shardgate.core.codec.UnsupportedFormatException;
import io.shardgate.core.disk.CorruptionException;
import io.shardgate.core.runtime.ClusterDiscardedException;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.Metrics;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.StateMachine;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.core.topology.Location;
import io.shardgate.storage.replication.DiscardedHistoryException;
import io.shardgate.storage.state.SupersededException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One incarnation of a host's process, and the Environment of its state machine. */
public final class SimulatedProcess implements Environment {
    /** Unwinds the stack of code whose process has stopped. */
    private static final class ProcessStopped extends Error {
        private static final long serialVersionUID = 1;

        ProcessStopped() {
            super(null, null, false, false);
        }
    }

    final Host host;
    final Set<Endpoint> endpoints = new LinkedHashSet<>();
    private final SimulationContext context;
    private final SeededRandom processRandom;
    private final long nanoTimeOrigin;
    private final int maxFormatLevel;
    private final Location location;
    private final WorkerLanes lanes;
    private final SimulatedMetrics metrics;
    private final Map<OutboundPeer.Target, Peer> peersByTarget = new HashMap<>();
    private final ArrayDeque<Runnable> blockedEvents = new ArrayDeque<>();
    private final ArrayDeque<Runnable> blockedTimers = new ArrayDeque<>();
    private @Nullable StateMachine stateMachine;
    private boolean isStopped;
    private boolean isPaused;
    private double utilization;
    private double lostCpuFraction;
    private long diskBytes;

    SimulatedProcess(Host host) {
        this.host = host;
        this.context = host.context;
        this.maxFormatLevel = host.getMaxFormatLevel();
        this.location = host.getLocation();
        this.processRandom = new SeededRandom(context.random().nextLong());
        this.nanoTimeOrigin = context.random().nextLong(-1L << 55, 1L << 55);
        this.lanes = new WorkerLanes(this, host);
        this.metrics = new SimulatedMetrics(context.coverage());
    }

    void startProcess() {
        runGuarded(() -> {
            stateMachine = host.createStateMachine(this);
            stateMachine.handleStart();
        });
    }

    void stopProcess(long disconnectDelayNanos) {
        isStopped = true;
        stateMachine = null;
        for (Endpoint endpoint : List.copyOf(endpoints)) {
            endpoint.handleProcessExit(disconnectDelayNanos);
        }
    }

    public StateMachine getStateMachine() {
        return requireNonNull(stateMachine);
    }

    public String getAddress() {
        return host.getAddress();
    }

    @Override
    public boolean isStopped() {
        return isStopped;
    }

    public boolean isPaused() {
        return isPaused;
    }

    /** After a pause, expired timers and other events interleave at a random ratio; each kind keeps its order. */
    void setPaused(boolean isNowPaused) {
        isPaused = isNowPaused;
        double timerShare = context.random().nextInt(3) / 2.0;
        while (!isPaused && !(blockedEvents.isEmpty() && blockedTimers.isEmpty())) {
            boolean isTimerNext = blockedEvents.isEmpty()
                    || (!blockedTimers.isEmpty() && context.random().nextBoolean(timerShare));
            runGuarded(isTimerNext ? blockedTimers.remove() : blockedEvents.remove());
        }
    }

    /** Runs {@code event} in this process: now, after the current pause, or never if the process has stopped. */
    public void runEvent(Runnable event) {
        runOrBlock(event, blockedEvents);
    }

    private void runOrBlock(Runnable event, ArrayDeque<Runnable> blocked) {
        if (isPaused || !blocked.isEmpty()) {
            blocked.add(event);
        } else {
            runGuarded(event);
        }
    }

    private void runGuarded(Runnable event) {
        if (isStopped) {
            return;
        }
        try {
            host.runAndMeasure(event);
        } catch (ProcessStopped _) {
            context.coverage().countEvent("process.stoppedInsideDiskCall");
        } catch (DiscardedHistoryException _) {
            context.recordEvent("process.discardedHistory", host);
            host.killProcess();
        } catch (UnsupportedFormatException _) {
            context.recordEvent("process.unsupportedFormat", host);
            host.killProcess();
        } catch (ClusterDiscardedException _) {
            context.recordEvent("process.discardedCluster", host);
            host.discardCluster();
            context.scheduler().scheduleAction(Durations.MILLISECOND, host::startProcess);
        } catch (SupersededException _) {
            context.recordEvent("process.superseded", host);
            host.killProcess();
        } catch (UncheckedIOException | CorruptionException e) {
            host.stopProcess(0, e);
        } catch (RuntimeException e) {
            throw new InvariantViolation("NoUnexpectedException", host + " threw " + e, e);
        }
    }

    /** Lets other threads of this process run during a disk call. Does not return if the process stops meanwhile. */
    public void interleaveThreads() {
        lanes.interleaveThreads();
        unwindIfStopped();
    }

    /** Does not return if the process has stopped. */
    public void unwindIfStopped() {
        if (isStopped) {
            throw new ProcessStopped();
        }
    }

    /** Starts no task of {@code lane} until the fault is healed. */
    public Fault stallLane(WorkerLane lane) {
        return lanes.stallLane(lane);
    }

    public boolean isOnWorkerThread() {
        return lanes.isOnWorkerThread();
    }

    public void setLostCpuFraction(double lostCpuFraction) {
        this.lostCpuFraction = lostCpuFraction;
    }

    public void setUtilization(double utilization) {
        this.utilization = utilization;
    }

    @Override
    public long getNanoTime() {
        return nanoTimeOrigin + context.scheduler().getNowNanos();
    }

    @Override
    public long getWallClockMillis() {
        return host.getWallClockMillis();
    }

    @Override
    public RandomGenerator getRandom() {
        return processRandom;
    }

    @Override
    public void scheduleTask(long delayNanos, Runnable task) {
        long jitterNanos = context.random().nextLong(200 * MICROSECOND);
        context.scheduler().scheduleAction(delayNanos + jitterNanos, () -> runOrBlock(task, blockedTimers));
    }

    @Override
    public long getTimeSliceNanos() {
        if (!host.isAlwaysYielding) {
            return Long.MAX_VALUE;
        }
        context.coverage().countEvent("process.yield");
        return 0;
    }

    @Override
    public void deferTask(Runnable task) {
        context.scheduler().scheduleAction(10 * MICROSECOND, () -> runEvent(task));
    }

    @Override
    public Peer getPeer(String nodeId, String address) {
        return getOutboundPeer(new OutboundPeer.Target(nodeId, address));
    }

    @Override
    public Peer getCoordinatorPeer(String address) {
        return getOutboundPeer(new OutboundPeer.Target(null, address));
    }

    private Peer getOutboundPeer(OutboundPeer.Target target) {
        return peersByTarget.computeIfAbsent(target, _ -> new OutboundPeer(this, target));
    }

    @Override
    public <T> void runBlocking(WorkerLane lane, Callable<T> task, Consumer<T> callback) {
        lanes.submitTask(lane, task, callback);
    }

    @Override
    public int getMaxFormatLevel() {
        return maxFormatLevel;
    }

    @Override
    public int getCommonFormatLevel() {
        int commonLevel = maxFormatLevel;
        for (Endpoint endpoint : endpoints) {
            commonLevel = Math.min(commonLevel, endpoint.findClientFormatLevel().orElse(commonLevel));
        }
        return commonLevel;
    }

    @Override
    public void probeOutdatedClients() {
        endpoints.stream()
                .filter(endpoint -> endpoint.findClientFormatLevel().orElse(maxFormatLevel) < maxFormatLevel)
                .forEach(Endpoint::probeConnection);
    }

    @Override
    public String getNodeId() {
        return host.getNodeId();
    }

    @Override
    public Location getLocation() {
        return location;
    }

    @Override
    public double measureLostCpuFraction() {
        return lostCpuFraction;
    }

    public void addDiskBytes(long byteCount) {
        diskBytes += byteCount;
    }

    @Override
    public long measureDiskBytes() {
        return diskBytes;
    }

    @Override
    public double getUtilization() {
        return utilization;
    }

    @Override
    public Metrics getMetrics() {
        return metrics;
    }
}
