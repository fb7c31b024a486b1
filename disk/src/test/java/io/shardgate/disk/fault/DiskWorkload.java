package io.shardgate.disk.fault;

import static io.shardgate.disk.DiskFixtures.createKey;
import static io.shardgate.disk.DiskFixtures.createRandomBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.disk.CheckpointCopy;
import io.shardgate.core.disk.CheckpointFailedException;
import io.shardgate.core.disk.LogStore;
import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.disk.fault.DiskContent.LogContent;
import io.shardgate.disk.fault.DiskContent.RowSet;
import io.shardgate.disk.fault.DiskContent.StoreContent;
import io.shardgate.disk.transfer.TransferNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Runs operations on a real disk, and tracks what its interface promises: an operation's result is allowed from its
 * start, and required once it has returned. An I/O error closes the disk, as it stops a process.
 */
final class DiskWorkload implements AutoCloseable {
    enum Operation {
        RESTART(2),
        READ_ALL(1),
        WRITE_STATE_FILE(3),
        APPEND_LOG(14),
        TRUNCATE_LOG(2),
        DISCARD_LOG(3),
        RESET_LOG(1),
        RAISE_FORMAT_LEVEL(1),
        CREATE_STORE(1),
        APPLY_BATCH(3),
        FLUSH_STORE(10),
        INSTALL_COPY(2),
        DELETE_STORE(1),
        QUARANTINE_STORE(1),
        DELETE_QUARANTINE(1);

        private final int weight;

        Operation(int weight) {
            this.weight = weight;
        }

        static Operation chooseOperation(Random random) {
            List<Operation> choices = Arrays.stream(values())
                    .flatMap(operation -> Collections.nCopies(operation.weight, operation).stream())
                    .toList();
            return choices.get(random.nextInt(choices.size()));
        }
    }

    private final Path directory;
    private final Random random;
    private final Consumer<AllowedContent> listener;
    private final Map<StoreId, ShardStore> openStores = new HashMap<>();
    private AllowedContent allowed;
    private TransferNode node;
    private LogStore log;
    private boolean hasFaultSinceStart;

    /** {@code listener} receives the allowed content whenever that changes. */
    DiskWorkload(Path directory, Random random, AllowedContent initialContent, Consumer<AllowedContent> listener) {
        this.directory = directory;
        this.random = random;
        this.listener = listener;
        allowed = initialContent.createCopy();
    }

    /**
     * Establishes the operation's preconditions, lets {@code faultInjector} set a fault, runs the operation, and clears
     * the fault. Returns whether a call was failed.
     */
    boolean runOperation(Operation operation, FileInterceptor interceptor, Runnable faultInjector) {
        StoreId storeId = chooseElement(DiskContent.STORE_IDS);
        Throwable failure;
        try {
            prepareOperation(operation, storeId);
            faultInjector.run();
            switch (operation) {
                case RESTART -> openDisk();
                case READ_ALL -> allowed.checkContent(DiskContent.readContent(node.disk, log, openStores));
                case WRITE_STATE_FILE -> writeStateFile(chooseElement(DiskContent.STATE_FILE_NAMES));
                case APPEND_LOG -> appendEntries();
                case TRUNCATE_LOG -> truncateLog();
                case DISCARD_LOG -> discardEntries();
                case RESET_LOG -> resetLog();
                case RAISE_FORMAT_LEVEL -> log.raiseFormatLevel(FormatLevels.MAX_SUPPORTED);
                case CREATE_STORE -> createStore(storeId);
                case APPLY_BATCH -> applyBatch(storeId);
                case FLUSH_STORE -> flushStore(storeId);
                case INSTALL_COPY -> installCopy(storeId, chooseElement(DiskContent.STORE_IDS));
                case DELETE_STORE -> deleteStore(storeId);
                case QUARANTINE_STORE -> quarantineStore(storeId);
                case DELETE_QUARANTINE -> deleteQuarantine(storeId);
            }
            failure = node.failure.getNow(null);
        } catch (UncheckedIOException | CheckpointFailedException e) {
            failure = e;
        }
        if (failure != null) {
            close();
        }
        boolean isInjected = interceptor.clearFault() > 0;
        // An error of a background thread may surface only in a later operation.
        hasFaultSinceStart |= isInjected;
        if (failure != null && !hasFaultSinceStart) {
            throw new AssertionError("operation=" + operation + " failed without a fault", failure);
        }
        return isInjected;
    }

    /** Gives every part of the disk durable content, and returns that. */
    DiskContent fillDisk() {
        close();
        openDisk();
        DiskContent.STATE_FILE_NAMES.forEach(this::writeStateFile);
        for (StoreId storeId : DiskContent.STORE_IDS) {
            appendEntries();
            prepareOperation(Operation.FLUSH_STORE, storeId);
            flushStore(storeId);
        }
        return DiskContent.readContent(node.disk, log, openStores);
    }

    @Override
    public void close() {
        if (node != null) {
            TransferNode closingNode = node;
            node = null;
            closingNode.close();
        }
        assertThat(openStores.values())
                .allSatisfy(store -> assertThat(store.findDamage()).isNull());
        openStores.clear();
    }

    private void prepareOperation(Operation operation, StoreId storeId) {
        if (node == null && operation != Operation.RESTART) {
            openDisk();
        }
        switch (operation) {
            case RESTART -> close();
            case CREATE_STORE -> deleteStore(storeId);
            case TRUNCATE_LOG, DISCARD_LOG -> appendEntries();
            case APPLY_BATCH, FLUSH_STORE, INSTALL_COPY, DELETE_STORE, QUARANTINE_STORE, DELETE_QUARANTINE -> {
                if (!openStores.containsKey(storeId)) {
                    createStore(storeId);
                }
                applyBatch(storeId);
                if (operation == Operation.DELETE_QUARANTINE
                        && getStore(storeId).quarantineCount() == 0) {
                    quarantineStore(storeId);
                } else if (operation == Operation.QUARANTINE_STORE
                        && getStore(storeId).quarantineCount() > 1) {
                    // Each further quarantine would add a call to the operation, so a sweep of its calls would not end.
                    deleteQuarantine(storeId);
                }
            }
            default -> {}
        }
    }

    /** Whatever a start finds must be durable, because the node then acknowledges it. */
    private void openDisk() {
        hasFaultSinceStart = false;
        node = new TransferNode(directory);
        log = node.disk.openLog(DiskContent.SEGMENT_SIZES);
        DiskContent content = DiskContent.readContent(node.disk, log, openStores);
        allowed.checkContent(content);
        allowed = AllowedContent.createExact(content);
        listener.accept(allowed.createCopy());
    }

    private void writeStateFile(String name) {
        byte[] content = createValue(2000);
        changeDurably(
                allowed.stateFiles().get(name),
                Optional.of(Arrays.hashCode(content)),
                () -> node.disk.writeStateFile(name, content));
    }

    private void appendEntries() {
        List<LogEntry> entries = Stream.generate(() -> new LogEntry(random.nextInt(100), createValue(5000)))
                .limit(1L + random.nextInt(4))
                .toList();
        LogContent current = allowed.logs().getLast();
        for (int count = 1; count < entries.size(); count++) {
            allowed.logs().add(current.addEntries(entries.subList(0, count)));
        }
        changeDurably(allowed.logs(), current.addEntries(entries), () -> log.appendEntries(entries));
    }

    private void truncateLog() {
        LogContent current = allowed.logs().getLast();
        long index = chooseIndex(current) - 1;
        changeDurably(allowed.logs(), current.selectRange(current.firstIndex(), index), () -> log.truncateAfter(index));
    }

    private void discardEntries() {
        LogContent current = allowed.logs().getLast();
        long index = chooseIndex(current);
        changeDurably(
                allowed.logs(), current.selectRange(index, current.getLastIndex()), () -> log.discardBefore(index));
    }

    private void resetLog() {
        long nextIndex = 1L + random.nextInt(1000);
        changeDurably(allowed.logs(), new LogContent(nextIndex, List.of()), () -> log.resetLog(nextIndex));
    }

    private void createStore(StoreId storeId) {
        changeStore(storeId, RowSet.EMPTY, 0, () -> openStores.put(storeId, node.disk.openStore(storeId)));
    }

    private void applyBatch(StoreId storeId) {
        List<RowChange> changes = Stream.generate(() -> RowChange.createChange(
                        createKey(random.nextInt(12)), random.nextInt(5) == 0 ? null : createValue(2000)))
                .limit(4)
                .toList();
        StoreContent current = getStore(storeId);
        RowSet rows = current.rows().applyBatch(changes);
        allowed.stores().get(storeId).add(new StoreContent(rows, current.quarantineCount()));
        listener.accept(allowed.createCopy());
        openStores.get(storeId).applyBatch(changes, rows.sequence());
    }

    private void flushStore(StoreId storeId) {
        changeStore(storeId, getStore(storeId).rows(), 0, openStores.get(storeId)::flushStore);
    }

    private void installCopy(StoreId sourceId, StoreId targetId) {
        CheckpointLocation location =
                node.resolveLocation(openStores.get(sourceId).createCheckpoint());
        CheckpointCopy copy = node.disk.startCopy(location, 0);
        await().pollInterval(Duration.ofMillis(2))
                .atMost(Duration.ofSeconds(30))
                .until(() -> copy.getState() != CheckpointCopy.State.RUNNING || node.failure.isDone());
        if (copy.getState() != CheckpointCopy.State.COMPLETED) {
            throw new UncheckedIOException(new IOException("the copy has state=" + copy.getState()));
        }
        closeStore(targetId);
        changeStore(
                targetId,
                getStore(sourceId).rows(),
                0,
                () -> openStores.put(targetId, node.disk.installCopy(copy, targetId)));
        node.disk.deleteCheckpoint(location);
    }

    private void deleteStore(StoreId storeId) {
        closeStore(storeId);
        changeStore(storeId, null, 0, () -> node.disk.deleteStore(storeId));
    }

    private void quarantineStore(StoreId storeId) {
        closeStore(storeId);
        changeStore(storeId, null, 1, () -> node.disk.quarantineStore(storeId, "outvoted"));
    }

    private void deleteQuarantine(StoreId storeId) {
        // The store's rows and its quarantines are tracked as one value, so the rows must have only one version.
        if (openStores.containsKey(storeId)) {
            flushStore(storeId);
        }
        String name =
                chooseElement(DiskContent.listQuarantines(node.disk, storeId)).name();
        changeStore(storeId, getStore(storeId).rows(), -1, () -> node.disk.deleteQuarantine(name));
    }

    private void closeStore(StoreId storeId) {
        ShardStore store = openStores.remove(storeId);
        if (store != null) {
            store.closeStore();
            assertThat(store.findDamage()).isNull();
        }
    }

    private void changeStore(StoreId storeId, RowSet rows, int quarantineDelta, Runnable operation) {
        changeDurably(
                allowed.stores().get(storeId),
                new StoreContent(rows, getStore(storeId).quarantineCount() + quarantineDelta),
                operation);
    }

    private <T> void changeDurably(List<T> versions, T newVersion, Runnable operation) {
        versions.add(newVersion);
        listener.accept(allowed.createCopy());
        operation.run();
        versions.subList(0, versions.size() - 1).clear();
        listener.accept(allowed.createCopy());
    }

    private StoreContent getStore(StoreId storeId) {
        return allowed.stores().get(storeId).getLast();
    }

    private long chooseIndex(LogContent content) {
        return content.firstIndex() + random.nextInt(content.entries().size());
    }

    private byte[] createValue(int maxBytes) {
        return createRandomBytes(random.nextLong(), 1 + random.nextInt(maxBytes));
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
