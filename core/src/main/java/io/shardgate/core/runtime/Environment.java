package io.shardgate.core.runtime;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.topology.Location;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Everything that a state machine may use besides its own memory. All methods and all callbacks run on the state
 * machine's single thread. Production implements it on a Netty event loop, the simulator on a seeded event queue.
 */
public interface Environment {
    /** Returns monotonic time with an arbitrary origin. */
    long getNanoTime();

    /** Returns the CPU time of the calling thread. Like {@link #getNanoTime}, it may be called on a worker thread. */
    default long getThreadCpuNanos() {
        return 0;
    }

    /** Tells the watchdog that the blocking task of the calling worker thread does not hang. */
    default void reportTaskProgress() {}

    /** Returns whether the state machine receives no further event. It may be called on a worker thread. */
    default boolean isStopped() {
        return false;
    }

    /** Returns milliseconds since the Unix epoch. The value may jump in either direction. */
    long getWallClockMillis();

    RandomGenerator getRandom();

    /** Runs {@code task} once, no earlier than {@code delayNanos} from now. */
    void scheduleTask(long delayNanos, Runnable task);

    /** Runs {@code task} after the events that are ready now, and before buffered messages are flushed. */
    void deferTask(Runnable task);

    /**
     * Returns the outbound peer for storage node {@code nodeId} at a {@code host:port} address; the same object for the
     * same arguments. A connection that reaches another node fails before it delivers a message.
     */
    Peer getPeer(String nodeId, String address);

    /** Like {@link #getPeer}, with a connection for each {@code connectionIndex}, because TCP's window limits each one's rate. */
    default Peer getParallelPeer(String nodeId, String address, int connectionIndex) {
        return getPeer(nodeId, address);
    }

    /** Like {@link #getPeer}, for whichever coordinator listens on {@code address}. */
    Peer getCoordinatorPeer(String address);

    /**
     * Runs {@code task} on a worker thread of {@code lane}, then {@code callback} on the state machine's thread. If
     * the task throws, the state machine stops and receives no further event.
     */
    <T> void runBlocking(WorkerLane lane, Callable<T> task, Consumer<T> callback);

    /** Returns the fraction of recent time, from 0 to 1, in which the state machine's thread was busy. */
    double getUtilization();

    /**
     * Returns the fraction of the time since the last call in which the state machine's thread had work but no core. It blocks, and one worker thread at a time may call it.
     */
    default double measureLostCpuFraction() {
        return 0;
    }

    /** Returns the bytes that the process has read from and written to disks, or 0. It blocks, and any thread may call it. */
    default long measureDiskBytes() {
        return 0;
    }

    Metrics getMetrics();


    /** Returns off-heap memory for a large cache, which is freed once it is unreachable. It blocks, and any thread may call it. */
    default ByteBuffer allocateCacheMemory(int byteCount) {
        return ByteBuffer.allocateDirect(byteCount);
    }

    /** Returns the newest format level that this process supports. The simulator varies it to model other releases. */
    default int getMaxFormatLevel() {
        return FormatLevels.MAX_SUPPORTED;
    }

    /** Returns the newest format level that this process and every process with a connection to it support. */
    default int getCommonFormatLevel() {
        return getMaxFormatLevel();
    }

    /** Writes to each connection that lowers {@link #getCommonFormatLevel}, which closes those of lost hosts within a few seconds. */
    default void probeOutdatedClients() {}

    /** Returns the zone and region with which this process was started. */
    default Location getLocation() {
        return Location.UNKNOWN;
    }

    /** Returns the ID with which this process was started, or an empty string if it has none. */
    default String getNodeId() {
        return "";
    }

    /** Returns the current addresses of the coordinators that this process knew as {@code configuredAddresses} at its start. */
    default List<String> getCoordinatorAddresses(List<String> configuredAddresses) {
        return configuredAddresses;
    }
}
