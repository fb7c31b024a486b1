package io.shardgate.storage.shard;

import io.shardgate.core.codec.RecordCodec;
import io.shardgate.core.codec.Tag;
import io.shardgate.core.disk.CorruptionException;
import io.shardgate.core.disk.Quarantine;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.RepairMessage.CopyOrigin;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.core.topology.ShardDispute;
import io.shardgate.storage.runtime.NodeContext;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Records the stores whose content no scrub has confirmed. A copy shares any wrong row of its source, so the two are no majority.
 * A disputed store differs from a peer's, and may be the correct one.
 */
public final class StoreLineage {
    static final String DISPUTE_PREFIX = Quarantine.DIFFERENT_CONTENT + ", and ";

    private static final String FILE_NAME = "lineage";
    private static final RecordCodec<SavedLineage> CODEC = new RecordCodec<>(SavedLineage.class);

    /** What the ScrubEnd at {@code logIndex} found in a disputed store. */
    public record ScrubbedContent(
            @Tag(1) long logIndex, @Tag(2) ShardDispute.StoreContent content) {}

    /** Release 0.2.0 also used tag 7. */
    private record UnconfirmedStore(
            @Tag(1) int shardId,
            @Tag(2) long moveId,
            @Tag(3) boolean isCopy,
            @Tag(4) boolean isDisputed,
            @Tag(5) String checkpointId,
            @Tag(6) long minSequence,
            @Tag(72) @Nullable ScrubbedContent disputedContent) {}

    private record SavedLineage(@Tag(1) List<UnconfirmedStore> stores) {}

    private final NodeContext context;
    private final Map<StoreId, UnconfirmedStore> storesById = new TreeMap<>();

    /** Reads the state file on the calling thread. */
    StoreLineage(NodeContext context) {
        this.context = context;
        decodeStores(context.disk().readStateFile(FILE_NAME))
                .forEach(store -> storesById.put(new StoreId(store.shardId(), store.moveId()), store));
        // The record of an interrupted installation must not apply to a later store of that ID.
        if (!storesById.isEmpty()
                && storesById.keySet().retainAll(context.disk().listStores())) {
            saveStores();
        }
    }

    /** Returns the reason for the quarantine of a whole node. An unreadable record may have listed a disputed store. */
    public static String createNodeReason(Function<String, byte @Nullable []> stateFileReader, String cause) {
        try {
            boolean hasDispute =
                    decodeStores(stateFileReader.apply(FILE_NAME)).stream().anyMatch(UnconfirmedStore::isDisputed);
            return hasDispute ? DISPUTE_PREFIX + cause : cause;
        } catch (CorruptionException | UncheckedIOException e) {
            return Quarantine.DIFFERENT_CONTENT + " is possible, and " + cause;
        }
    }

    private static List<UnconfirmedStore> decodeStores(byte @Nullable [] content) {
        return content == null ? List.of() : CODEC.decodeRecord(content).stores();
    }

    /** Lists the stores that were copied from another node, and whose digest has not equalled both peers' since. */
    public List<StoreId> listCopies() {
        return storesById.keySet().stream().filter(this::isCopy).toList();
    }

    public List<Integer> listDisputedShardIds() {
        return storesById.keySet().stream()
                .filter(this::isDisputed)
                .map(StoreId::shardId)
                .toList();
    }

    public @Nullable ScrubbedContent findDisputedContent(StoreId storeId) {
        UnconfirmedStore store = storesById.get(storeId);
        return store == null ? null : store.disputedContent();
    }

    public boolean isCopy(StoreId storeId) {
        UnconfirmedStore store = storesById.get(storeId);
        return store != null && store.isCopy();
    }

    public @Nullable CopyOrigin findOrigin(StoreId storeId) {
        UnconfirmedStore store = storesById.get(storeId);
        return store == null || store.checkpointId().isEmpty()
                ? null
                : new CopyOrigin(storeId.moveId(), store.checkpointId());
    }

    /** Notes the checkpoint from which a move has installed {@code storeId}. */
    public void recordOrigin(StoreId storeId, String checkpointId) {
        putCopy(storeId, checkpointId, 0);
    }

    /** {@code content} is absent if this member did not complete the scrub, which keeps the content of an earlier one. */
    public void recordDispute(StoreId storeId, @Nullable ScrubbedContent content) {
        putStore(new UnconfirmedStore(
                storeId.shardId(),
                storeId.moveId(),
                isCopy(storeId),
                true,
                "",
                0,
                content == null ? findDisputedContent(storeId) : content));
    }

    /** Runs when a scrub has found three equal digests, or the store is gone. */
    public void forgetStore(StoreId storeId) {
        if (storesById.remove(storeId) != null) {
            saveStores();
        }
    }

    boolean isDisputed(StoreId storeId) {
        UnconfirmedStore store = storesById.get(storeId);
        return store != null && store.isDisputed();
    }

    /**
     * The record is durable before any later task of the maintenance lane runs. {@code minSequence} is above that of the store which the copy
     * replaces, or 0.
     */
    void recordCopy(StoreId storeId, long minSequence) {
        putCopy(storeId, "", storesById.containsKey(storeId) ? 0 : minSequence);
    }

    /** A clone is as unconfirmed as its source. */
    void recordClone(StoreId storeId, StoreId sourceId) {
        UnconfirmedStore source = storesById.get(sourceId);
        if (source == null) {
            forgetStore(storeId);
        } else {
            putCopy(storeId, source.checkpointId(), 0);
        }
    }

    /** Runs at the start. A store whose {@code sequence} is below that of its recorded copy was not replaced before the crash. */
    void forgetUninstalledCopy(StoreId storeId, long sequence) {
        UnconfirmedStore store = storesById.get(storeId);
        if (store != null && sequence < store.minSequence()) {
            forgetStore(storeId);
        }
    }

    private void putCopy(StoreId storeId, String checkpointId, long minSequence) {
        putStore(new UnconfirmedStore(
                storeId.shardId(), storeId.moveId(), true, false, checkpointId, minSequence, null));
    }

    private void putStore(UnconfirmedStore store) {
        if (!store.equals(storesById.put(new StoreId(store.shardId(), store.moveId()), store))) {
            saveStores();
        }
    }

    private void saveStores() {
        byte[] content = CODEC.encodeRecord(new SavedLineage(List.copyOf(storesById.values())));
        context.runBlocking(WorkerLane.MAINTENANCE, () -> context.disk().writeStateFile(FILE_NAME, content), () -> {});
    }
}
