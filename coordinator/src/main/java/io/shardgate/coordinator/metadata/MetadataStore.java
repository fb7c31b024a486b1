package io.shardgate.coordinator.metadata;

import io.shardgate.core.admin.AdminResult;
import java.util.List;
import java.util.Map;

/** The coordinator's replicated storage and election. Methods and callbacks run on the state machine's thread. */
public interface MetadataStore {
    /** The key of the format level. */
    String FORMAT_KEY = "format";

    /** The only other entry of a cluster that has no group yet. */
    String COORDINATORS_KEY = "coordinators";

    /** Whether a majority of the coordinators can connect to this one. */
    enum Reachability {
        UNREACHABLE,
        REACHABLE,
        /** It is reachable, and hears no elected coordinator that is. */
        SUCCESSOR
    }

    /** Receives the changes of this process's election state. */
    interface Listener {
        /**
         * {@code contents} includes every durable write of earlier coordinators, none of which can write again.
         *
         * @param metadataEpoch that of an earlier election only if old or lost disks have lost no acknowledged write since; never 0
         * @param uptimeId that of an earlier election in that epoch only if no other epoch can have begun since; see {@link QuorumUptime}
         */
        void handleElected(Map<String, byte[]> contents, long metadataEpoch, long uptimeId);

        /** Pending writes may or may not take effect, and their callbacks never run. */
        void handleDeposed();

        /** Returns the name under which this process takes part in the election. */
        String getCandidateId();

        default String getNodeId() {
            return getCandidateId();
        }

        /** Lists the processes that take part in the election. A store without that list never calls it. */
        void handleCandidates(List<String> candidateIds);

        /** Receives each value of {@link #FORMAT_KEY}, also while this process is not elected. */
        default void handleFormatEntry(byte[] value) {}
    }

    /** Returns how many coordinators must run for the store to work. */
    int getQuorumSize();

    /** Returns how many coordinators the cluster has, running or not. */
    int getCoordinatorCount();

    /** Returns the advertised address of this coordinator, or an empty string if the store knows no addresses. */
    default String getOwnAddress() {
        return "";
    }

    /** Returns the addresses of all coordinators, running or not. */
    default List<String> listCoordinatorAddresses() {
        return List.of();
    }

    /** Returns what needs an operator's attention in the store itself. */
    default List<String> listProblems() {
        return List.of();
    }

    /** Returns whether a quorum without the coordinator at {@code address} has recently reported working disks. */
    default boolean hasQuorumWithout(String address, long maxReportAgeMillis) {
        return true;
    }

    /** Returns whether the coordinators form the store's quorum themselves, so that it needs the links between them. */
    default boolean isEmbedded() {
        return true;
    }

    /** Returns how long a dead coordinator can remain a candidate, or 0 if {@link #hasQuorumWithout} detects it. */
    default long getCandidateExpiryMillis() {
        return 0;
    }

    /** Returns whether {@code nodeId} is a coordinator with an empty directory that is not a member of the store yet. */
    default boolean isWaitingToJoin(String nodeId) {
        return false;
    }

    /**
     * Starts to replace the member at {@code oldAddress}, which deposes this coordinator. Returns {@link AdminResult.Pending}
     * or {@link AdminResult.Failed}.
     */
    default AdminResult requestReplacement(String oldAddress, String newNodeId) {
        return new AdminResult.Failed(
                "only coordinators with the embedded ZooKeeper can be replaced by a command. With"
                        + " --zookeeper, start the new coordinator under the former host name, or change --coordinator everywhere");
    }

    /** Joins the election, and joins it again after each deposition. */
    void joinElection(Listener listener);

    /** An elected process lets the next candidate take over. */
    default void resignElection() {}

    /** An elected process that is {@code UNREACHABLE} resigns once another candidate is a {@code SUCCESSOR}. */
    default void setReachability(Reachability reachability) {}

    /**
     * Writes and deletes keys atomically, in call order. {@code onDurable} runs only if this process was still elected
     * at some time after the call, so a write without changes is a linearizable read of the caller's own state.
     */
    void writeEntries(Map<String, byte[]> updates, List<String> deletedKeys, Runnable onDurable);
}
