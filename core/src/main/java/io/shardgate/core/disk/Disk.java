package io.shardgate.core.disk;

import io.shardgate.core.row.RowCodec;
import io.shardgate.core.topology.CheckpointLocation;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The files of one storage node. Methods block and are thread-safe, unless stated otherwise, and their effects are
 * durable when they return. A damaged log or state file throws {@link CorruptionException}, a damaged store {@link
 * StoreDamageException}, and any other failure UncheckedIOException.
 */
public interface Disk {
    /** Returns the last measurement, and starts another at most every 50 ms. Does not block. */
    VolumeSpace getVolumeSpace();

    /** Returns the last measurement, which {@link #getVolumeSpace} renews. Does not block. */
    DescriptorUsage getDescriptorUsage();

    /**
     * Lets the stores use the layouts of the format level that {@code source} returns on any thread. An outdated level is safe.
     * Does not block.
     */
    default void setFormatLevelSource(IntSupplier source) {}

    /** Returns when the data directory was created, which no copy of its files keeps; or 0 if that is unknown. Does not block. */
    long getDirectoryBirthTimeNanos();

    /** Returns the encoding of the values in all stores. Does not block. */
    RowCodec getRowCodec();

    /** Returns the content of a small named file, or null if it was never written. */
    byte @Nullable [] readStateFile(String name);

    /** Replaces a small named file atomically. */
    void writeStateFile(String name, byte[] content);

    /** Keeps a second copy of each state file from now on, so that damage to one copy is no corruption. */
    default void duplicateStateFiles() {}

    /**
     * Returns what an ended process on this data directory last wrote for {@code diskId}, or null if that is lost. It is kept outside
     * the data directory, and does not return to an earlier state with it.
     */
    byte @Nullable [] readContinuityRecord(long diskId);

    /** Returns what processes on this host wrote for {@code diskId} while its data directory, or a copy, had another path. */
    List<byte[]> readOtherContinuityRecords(long diskId);

    /** Replaces the record of this data directory atomically. A reboot may erase it, but cannot undo the call otherwise. */
    void writeContinuityRecord(long diskId, byte[] content);

    /** Opens the log and repairs a torn tail. What it contains is then durable. Called once. */
    LogStore openLog();

    /** Lists the stores that were completely created or copied, and not deleted. */
    List<StoreId> listStores();

    /**
     * Opens a listed store, or creates an empty one at sequence 0. After a {@link StoreDamageException} the store is
     * still listed, and not open.
     */
    ShardStore openStore(StoreId storeId);

    /** Deletes a store that is not open. The space may be freed later. */
    void deleteStore(StoreId storeId);

    /** Atomically makes a store that is not open a new quarantine. Does nothing if the store is not listed. */
    void quarantineStore(StoreId storeId, String reason);

    /** Lists the quarantines, oldest first. The disk never deletes one by itself. */
    List<Quarantine> listQuarantines();

    /** Deletes the quarantine {@code name}, if it exists. The space may be freed later. */
    void deleteQuarantine(String name);

    /**
     * Starts to copy a checkpoint from another node, verifying checksums, and returns at once. Called on the state
     * machine's thread. {@code bytesPerSecond} is 0 for no limit. It reuses the files of a copy that a recent restart interrupted.
     */
    CheckpointCopy startCopy(CheckpointLocation checkpoint, long bytesPerSecond);

    /**
     * Like {@link #startCopy}, with hard links to the files of a checkpoint that another member of this process serves. The copy takes no
     * space, reads no table file, and must be neither relayed nor resumed. It fails if no such member has the checkpoint.
     */
    CheckpointCopy startLink(CheckpointLocation checkpoint);

    /** Returns where the storage node at {@code memberAddress} serves checkpoints. Does not block. */
    String getTransferAddress(String memberAddress);

    /**
     * Makes a completed copy the store {@code storeId}, atomically replacing a store of that ID that is not open, and
     * opens it as {@link #openStore} does, but with {@linkplain ShardStore#setCompactionDeferred deferred compactions}.
     */
    ShardStore installCopy(CheckpointCopy copy, StoreId storeId);

    /** Like {@link #installCopy}, for a checkpoint of this disk. The store shares the checkpoint's files, and outlasts it. */
    ShardStore installClone(CheckpointLocation checkpoint, StoreId storeId);

    /** Deletes a checkpoint that {@link ShardStore#createCheckpoint} returned. A restart deletes all of them. */
    void deleteCheckpoint(CheckpointLocation checkpoint);
}
