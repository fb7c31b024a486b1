package io.shardgate.coordinator.zookeeper;

import io.shardgate.core.file.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.PurgeTxnLog;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.Util;

/**
 * ZooKeeper's files, with every snapshot synced. ZooKeeper itself syncs only a snapshot that it received from a leader,
 * and refuses to start if a power loss has left it a log without a valid snapshot. Each snapshot also deletes the files
 * that are no longer needed. Every durable change is also recorded as {@link DurableProgress}.
 */
final class DurableSnapshotLog extends FileTxnSnapLog {
    private static final int RETAINED_SNAPSHOT_COUNT = 3;

    private boolean isClosed;

    /** Includes the appended transactions, so it is written only after they are synced. */
    private DurableProgress progress;

    DurableSnapshotLog(Path directory, DurableProgress progress) throws IOException {
        super(directory.toFile(), directory.toFile());
        this.progress = progress;
    }

    /**
     * Writes on another thread and waits uninterruptibly. A shutdown interrupts the calling thread, which would fail a
     * sync, and ZooKeeper exits the JVM after an {@link IOException} here. Other exceptions only end the peer's role.
     */
    @Override
    public synchronized File save(
            DataTree dataTree, ConcurrentHashMap<Long, Integer> sessionTimeouts, boolean isSyncRequested)
            throws IOException {
        if (isClosed) {
            throw new IllegalStateException("a shutdown has closed " + getSnapDir());
        }
        try {
            return startWrite(() -> writeSnapshot(dataTree, sessionTimeouts)).join();
        } catch (CompletionException e) {
            throw new IOException("cannot write a snapshot in " + getSnapDir() + ": " + e.getCause(), e.getCause());
        }
    }

    private static <T> CompletableFuture<T> startWrite(Callable<T> write) {
        CompletableFuture<T> result = new CompletableFuture<>();
        Thread.ofPlatform().daemon().name("zookeeper-write").start(() -> {
            try {
                result.complete(write.call());
            } catch (Throwable e) {
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    private File writeSnapshot(DataTree dataTree, ConcurrentHashMap<Long, Integer> sessionTimeouts) throws IOException {
        File snapshotFile = super.save(dataTree, sessionTimeouts, true);
        progress = progress.withSnapshot(Util.getZxidFromName(snapshotFile.getName(), "snapshot"));
        saveProgress();
        DurableFiles.syncFile(getSnapDir().toPath());
        PurgeTxnLog.purge(getDataLogDir().getParentFile(), getSnapDir().getParentFile(), RETAINED_SNAPSHOT_COUNT);
        return snapshotFile;
    }

    /** Waits for a running snapshot, because a shutdown closes the files without waiting for the peer's thread. */
    @Override
    public synchronized void close() throws IOException {
        isClosed = true;
        super.close();
    }

    /** Closes the files and opens them again. ZooKeeper does not sync a truncation, so a power loss could undo it. */
    @Override
    public synchronized boolean truncateLog(long zxid) {
        try {
            Path directory = getSnapDir().toPath();
            List<File> obsoleteFiles = new ArrayList<>();
            progress = progress.withoutTransactionsAfter(zxid);
            // A server that won an election has a snapshot with uncommitted transactions, which ZooKeeper would load
            // again.
            List<File> snapshots = listNewestFirst(directory, "snapshot");
            List<File> laterSnapshots = selectFilesAfter(snapshots, "snapshot", zxid);
            if (!laterSnapshots.isEmpty()) {
                long snapshotZxid = Util.getZxidFromName(
                        snapshots.get(laterSnapshots.size()).getName(), "snapshot");
                progress = progress.withSnapshot(snapshotZxid)
                        .withTransaction(zxid)
                        .withoutTransactionsAfter(zxid);
                obsoleteFiles.addAll(laterSnapshots);
            }
            // ZooKeeper shortens a log before it deletes the later ones, so a kill between the two would leave a gap.
            obsoleteFiles.addAll(selectFilesAfter(listNewestFirst(directory, "log"), "log", zxid));
            saveProgress();
            DurableFiles.syncFile(directory);
            for (File file : obsoleteFiles) {
                Files.delete(file.toPath());
                DurableFiles.syncFile(directory);
            }
            isClosed = !super.truncateLog(zxid);
            syncFiles(getSnapDir().toPath());
            return !isClosed;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot truncate the log in " + getSnapDir(), e);
        }
    }

    @Override
    public synchronized boolean append(Request request) throws IOException {
        requireOpen();
        boolean isAppended = super.append(request);
        if (isAppended) {
            progress = progress.withTransaction(request.getHdr().getZxid());
        }
        return isAppended;
    }

    @Override
    public synchronized void commit() throws IOException {
        saveProgress();
    }

    /** Syncs the current log first, so that a power loss leaves no gap before the next one. */
    @Override
    public synchronized void rollLog() throws IOException {
        super.commit();
        super.rollLog();
    }

    synchronized void saveEpochs(long acceptedEpoch, long currentEpoch) throws IOException {
        progress = progress.withEpochs(acceptedEpoch, currentEpoch);
        saveProgress();
        DurableFiles.syncFile(getSnapDir().toPath());
    }

    /** ZooKeeper creates files without syncing their directory, and the progress must not name what a power loss can remove. */
    private void saveProgress() throws IOException {
        requireOpen();
        Path directory = getSnapDir().toPath();
        Path progressFile = directory.resolve(DurableProgress.FILE_NAME);
        byte[] content = progress.encodeFile();
        // The three syncs overlap, because in sequence they would exceed the ensemble's timeouts on a slow disk.
        CompletableFuture<Path> replacement = startWrite(() -> DurableFiles.writeReplacement(progressFile, content));
        CompletableFuture<Path> directorySync = startWrite(() -> {
            DurableFiles.syncFile(directory);
            return directory;
        });
        CompletableFuture<Path> logSync = startWrite(() -> {
            super.commit();
            return directory;
        });
        try {
            CompletableFuture.allOf(replacement, directorySync, logSync).join();
        } catch (CompletionException e) {
            throw new IOException("cannot sync the files in " + directory + ": " + e.getCause(), e.getCause());
        }
        Files.move(replacement.join(), progressFile, StandardCopyOption.ATOMIC_MOVE);
    }

    /** Returns once no write is in progress. */
    synchronized void awaitCurrentWrite() {}

    /** The next server of this process may already use the directory. */
    private void requireOpen() throws IOException {
        if (isClosed) {
            throw new IOException("a shutdown has closed " + getSnapDir());
        }
    }

    /** Never selects the oldest of {@code newestFirst}, because ZooKeeper needs one file of each kind. */
    private static List<File> selectFilesAfter(List<File> newestFirst, String prefix, long zxid) {
        return newestFirst.stream()
                .limit(Math.max(0, newestFirst.size() - 1))
                .takeWhile(file -> Util.getZxidFromName(file.getName(), prefix) > zxid)
                .toList();
    }

    static List<File> listNewestFirst(Path directory, String prefix) throws IOException {
        File[] files = DurableFiles.listDirectory(directory).stream()
                .map(Path::toFile)
                .filter(file -> Util.getZxidFromName(file.getName(), prefix) != -1)
                .toArray(File[]::new);
        return Util.sortDataDir(files, prefix, false);
    }

    static void syncFiles(Path directory) throws IOException {
        for (Path file : DurableFiles.listDirectory(directory)) {
            DurableFiles.syncFile(file);
        }
        DurableFiles.syncFile(directory);
    }
}
