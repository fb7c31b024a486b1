package io.shardgate.bench;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The administrative operations that a benchmark needs. Every method blocks, and is called from several threads. */
public interface ClusterControl extends AutoCloseable {
    /** Lists every known process. A deployed cluster may list no routers; {@code --router} then names them. */
    List<ServerProcess> listProcesses() throws IOException;

    Topology getTopology() throws IOException;

    /**
     * Starts a move and waits until it has completed or aborted.
     *
     * @param listener receives the state of the move while it runs
     * @return the last state
     * @throws IOException if the move was refused, or its outcome is unknown
     */
    MoveState moveShard(MoveRequest request, Consumer<MoveState> listener) throws IOException, InterruptedException;

    /** Delays a follower's apply step and its receipt of the log; zero clears a delay. */
    void injectLag(String nodeId, Duration applyDelay, Duration receiveDelay) throws IOException;

    /** Changes the group's primary, and waits for the new one. */
    void switchPrimary(int groupId) throws IOException, InterruptedException;

    /** Starts a stopped process of a local cluster. */
    void startNode(String nodeId) throws IOException;

    /** Returns whether every member of every group is running and verified. */
    boolean isHealthy() throws IOException;

    /** Returns the previous setting. */
    boolean setBalancerEnabled(boolean isEnabled) throws IOException;

    /** Sends SIGKILL to a process of a local cluster, and waits for its exit. */
    void killProcess(String nodeId) throws IOException;

    @Override
    void close();

    /** Opens the cluster that the command line names. */
    interface Opener {
        /** Returns null if the command line names no cluster. */
        @Nullable
        ClusterControl openCluster() throws IOException;
    }

    enum Role {
        COORDINATOR,
        STORAGE,
        ROUTER
    }

    /**
     * One server process.
     *
     * @param pid the process ID on this machine, or -1
     * @param httpAddress {@code host:port} of {@code /metrics}
     * @param clientAddress {@code host:port} of a router's RESP port; otherwise null
     */
    record ServerProcess(
            String id,
            Role role,
            long pid,
            String httpAddress,
            @Nullable String clientAddress) {}

    /** {@code shardGroupIds} holds the group of each root shard, or of its first descendant. A move of a root takes all of those. */
    record Topology(List<Group> groups, List<Integer> shardGroupIds) {}

    /** The members are node IDs; all three are empty while the group has no primary. */
    record Group(int id, String primary, String syncFollower, String asyncFollower, boolean isHealthy) {}

    /**
     * The parameters of a move.
     *
     * @param copyBytesPerSecond 0 for no limit, or -1 for the cluster's default
     * @param catchUpBytesPerSecond 0 for no limit
     */
    record MoveRequest(
            int shardId, int targetGroupId, Duration maxFreeze, long copyBytesPerSecond, long catchUpBytesPerSecond) {}

    /**
     * The progress or outcome of a move.
     *
     * @param phase the name of the phase: {@code COPYING} first, {@code COMPLETED} or {@code ABORTED} last
     * @param freezeNanos the duration of the freeze; empty if none was measured
     * @param reason why the move is blocked or was aborted; otherwise empty
     */
    record MoveState(String phase, long copiedBytes, List<Long> freezeNanos, String reason) {
        public boolean isCompleted() {
            return phase.equals("COMPLETED");
        }
    }
}
