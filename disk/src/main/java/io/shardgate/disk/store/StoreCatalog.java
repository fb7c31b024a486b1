package io.shardgate.disk.store;

import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreDamageException;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.file.DurableFiles;
import io.shardgate.core.row.RowCodec;
import io.shardgate.disk.file.DirectIo;
import io.shardgate.disk.file.FileDeleter;
import io.shardgate.disk.file.SpaceReserve;
import io.shardgate.disk.store.RocksShardStore.OpenMode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rocksdb.RocksDBException;

/**
 * The store directories of a node. If two have the same store ID,
 * the higher revision is the store, which makes a replacement one atomic rename. Calls for different IDs run in
 * parallel.
 */
public final class StoreCatalog implements AutoCloseable {
    private static final Pattern NAME_PATTERN =
            Pattern.compile("shard-([0-9]{1,9})-move-(-?[0-9]{1,19})-revision-([0-9]{1,18})");
    private static final int LOCK_COUNT = 64;

    /** The lock, the manifest, the empty WAL and the directory, twice. */
    public static final int EMPTY_STORE_DESCRIPTOR_COUNT = 5;

    private final Path directory;
    private final FileDeleter deleter;
    private final StoreEngine engine;
    private final FileVerifier verifier;
    private final DamageClassifier classifier;
    private final StoreContext context;
    private final Map<StoreId, Long> revisionsById = new ConcurrentSkipListMap<>();
    private final Map<StoreId, RocksShardStore> openStoresById = new ConcurrentHashMap<>();
    private final Map<Integer, Object> locksByStripe = new ConcurrentHashMap<>();

    /**
     * Failing reads are damage of a store only if a file in {@code referenceDirectory} is readable.
     */
    public record Settings(
            Path directory, Path temporaryDirectory, Path referenceDirectory, String nodeId, String transferAddress) {}

    /** Deletes the directories of incomplete and replaced stores. */
    public StoreCatalog(Settings settings, FileDeleter deleter, StoreEngine engine) throws IOException {
        this.engine = engine;
        this.directory = DurableFiles.createDirectories(settings.directory());
        this.deleter = deleter;
        verifier = new FileVerifier(DirectIo.detectSupport(settings.temporaryDirectory()));
        classifier = new DamageClassifier(verifier, settings.referenceDirectory());
        for (Path path : DurableFiles.listDirectory(directory)) {
            loadDirectory(path);
        }
        RocksResources resources = engine.resources;
        context = new StoreContext(
                resources,
                new ValueCompressor(),
                new RecordSplitter(),
                engine.maintenance,
                new Checkpoints(settings, resources, deleter, verifier, classifier),
                verifier,
                classifier,
                new ReadHangs());
    }

    public void setFormatLevelSource(IntSupplier source) {
        context.splitter().setFormatLevelSource(source);
    }

    public RowCodec getRowCodec() {
        return context.compressor();
    }

    public Checkpoints getCheckpoints() {
        return context.checkpoints();
    }

    RocksResources getResources() {
        return context.resources();
    }

    public ReadHangs getReadHangs() {
        return context.readHangs();
    }

    public long getBackgroundWriteBytes() {
        return context.resources().getBackgroundWriteBytes();
    }

    public List<StoreId> listStores() {
        return List.copyOf(revisionsById.keySet());
    }

    /** Returns the file descriptors that the listed stores hold once they are open. */
    public long countRequiredDescriptors() {
        long descriptorCount = 0;
        for (Map.Entry<StoreId, Long> store : revisionsById.entrySet()) {
            // Opening the store diagnoses a directory that cannot be listed.
            String[] tableNames = getPath(store.getKey(), store.getValue())
                    .toFile()
                    .list((_, name) -> name.endsWith(FileVerifier.TABLE_SUFFIX));
            descriptorCount += EMPTY_STORE_DESCRIPTOR_COUNT + (tableNames == null ? 0 : tableNames.length);
        }
        return descriptorCount;
    }

    public ShardStore openStore(StoreId storeId) throws IOException {
        synchronized (getLock(storeId)) {
            checkNotOpen(storeId);
            Long revision = revisionsById.get(storeId);
            return revision == null ? createStore(storeId) : openExistingStore(storeId, revision, OpenMode.OPEN);
        }
    }

    /** Makes {@code sourceDirectory}, which is durable and has its format file, the store {@code storeId}. */
    public ShardStore installStore(Path sourceDirectory, StoreId storeId, boolean isCompactionDeferred)
            throws IOException {
        synchronized (getLock(storeId)) {
            checkNotOpen(storeId);
            long revision = revisionsById.getOrDefault(storeId, -1L) + 1;
            DurableFiles.renameFile(sourceDirectory, getPath(storeId, revision));
            addRevision(storeId, revision);
            return openExistingStore(storeId, revision, isCompactionDeferred ? OpenMode.OPEN_DEFERRED : OpenMode.OPEN);
        }
    }

    public void deleteStore(StoreId storeId) throws IOException {
        removeStore(storeId, deleter::deleteDurably);
    }

    /** Removes a directory from its parent, atomically and durably. */
    public interface DirectoryRemover {
        void removeDirectory(Path path) throws IOException;
    }

    /** Passes the directory of a store that is not open to {@code remover}, if the store exists. */
    public void removeStore(StoreId storeId, DirectoryRemover remover) throws IOException {
        synchronized (getLock(storeId)) {
            checkNotOpen(storeId);
            Long revision = revisionsById.get(storeId);
            if (revision != null) {
                remover.removeDirectory(getPath(storeId, revision));
                revisionsById.remove(storeId);
            }
        }
    }

    /** Closes the open stores without a flush. */
    @Override
    public void close() {
        new TreeMap<>(openStoresById).values().forEach(RocksShardStore::closeStore);
        context.compressor().close();
    }

    private void loadDirectory(Path path) throws IOException {
        Matcher matcher = NAME_PATTERN.matcher(path.getFileName().toString());
        if (!matcher.matches()) {
            return;
        }
        if (new StoreDirectory(path, verifier, classifier).isCreationIncomplete()) {
            deleter.deleteDurably(path);
        } else {
            StoreId storeId = new StoreId(Integer.parseInt(matcher.group(1)), Long.parseLong(matcher.group(2)));
            addRevision(storeId, Long.parseLong(matcher.group(3)));
        }
    }

    private void addRevision(StoreId storeId, long revision) throws IOException {
        long otherRevision = revisionsById.getOrDefault(storeId, revision);
        revisionsById.put(storeId, Math.max(revision, otherRevision));
        if (otherRevision != revision) {
            deleter.deleteDurably(getPath(storeId, Math.min(revision, otherRevision)));
        }
    }

    private ShardStore createStore(StoreId storeId) throws IOException {
        Path path = getPath(storeId, 0);
        deleter.deleteIfExists(path);
        RocksShardStore store;
        try {
            store = openInstance(storeId, DurableFiles.createDirectories(path), OpenMode.CREATE);
        } catch (RocksDBException e) {
            throw RocksErrors.convertException(e, "create", path);
        }
        try {
            StoreDirectory.writeFormatFile(path);
        } catch (IOException e) {
            store.closeStore();
            throw e;
        }
        revisionsById.put(storeId, 0L);
        return store;
    }

    private ShardStore openExistingStore(StoreId storeId, long revision, OpenMode mode) throws IOException {
        Path path = getPath(storeId, revision);
        StoreDirectory storeDirectory = new StoreDirectory(path, verifier, classifier);
        context.readHangs().beginRead(path);
        try {
            storeDirectory.recoverMetadata();
            try {
                return openInstance(storeId, path, mode);
            } catch (RocksDBException e) {
                throw storeDirectory.diagnoseOpenFailure(e);
            }
        } catch (DamagedFileException e) {
            throw new StoreDamageException(storeId, String.valueOf(e.getMessage()), e);
        } finally {
            context.readHangs().endRead();
        }
    }

    private RocksShardStore openInstance(StoreId storeId, Path path, OpenMode mode) throws RocksDBException {
        deleter.getReserve().releaseForMetadata(SpaceReserve.STORE_METADATA_BYTES);
        RocksShardStore store = new RocksShardStore(
                storeId,
                path,
                mode,
                context,
                () -> Optional.ofNullable(openStoresById.remove(storeId)).ifPresent(engine.openStores::remove));
        engine.openStores.add(store);
        openStoresById.put(storeId, store);
        context.maintenance().recordWrite(0);
        context.maintenance().schedulePurge();
        return store;
    }

    private void checkNotOpen(StoreId storeId) {
        if (openStoresById.containsKey(storeId)) {
            throw new IllegalStateException(storeId + " is open");
        }
    }

    private Object getLock(StoreId storeId) {
        return locksByStripe.computeIfAbsent(Math.floorMod(storeId.hashCode(), LOCK_COUNT), _ -> new Object());
    }

    private Path getPath(StoreId storeId, long revision) {
        return getPath(directory, storeId, revision);
    }

    static Path getPath(Path directory, StoreId storeId, long revision) {

        return directory.resolve(formatNamePrefix(storeId) + revision);
    }

    /** Returns the name of the store's directory without its revision. */
    public static String formatNamePrefix(StoreId storeId) {
        return "shard-" + storeId.shardId() + "-move-" + storeId.moveId() + "-revision-";
    }
}
