package io.shardgate.coordinator.zookeeper;

import static org.apache.zookeeper.server.quorum.QuorumPeer.ACCEPTED_EPOCH_FILENAME;
import static org.apache.zookeeper.server.quorum.QuorumPeer.CURRENT_EPOCH_FILENAME;

import io.shardgate.core.file.DurableFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.common.AtomicFileWritingIdiom;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks a member's files before it votes. The others restore a member whose files are damaged, as they do an empty one. */
final class DatabaseRecovery {
    private static final Logger LOGGER = LoggerFactory.getLogger(DatabaseRecovery.class);

    private final Path directory;
    private final Path databaseDirectory;

    /** The verified content of the files. {@code tree} is null if there is no database. */
    record Database(@Nullable DataTree tree, DurableProgress progress) {
        static final Database EMPTY = new Database(null, DurableProgress.EMPTY);
    }

    DatabaseRecovery(Path directory) throws IOException {
        this.directory = directory;
        this.databaseDirectory = Files.createDirectories(directory.resolve("version-2"));
        DurableFiles.syncFile(directory);
        DurableFiles.syncFile(directory.resolve(".."));
    }

    Database recoverDatabase() throws IOException {
        // ZooKeeper reports damage and I/O errors alike, so an unreadable file must stop the start before ZooKeeper
        // reads it.
        for (Path file : DurableFiles.listDirectory(databaseDirectory)) {
            Files.copy(file, OutputStream.nullOutputStream());
            if (file.toString().endsWith(".tmp")) {
                // ZooKeeper would load an unfinished snapshot under this name, and later overwrite it in place.
                Files.delete(file);
            }
        }

        Files.deleteIfExists(directory.resolve("initialize"));
        Database database;
        try {
            database = readDatabase();
        } catch (IOException | RuntimeException e) {
            LOGGER.error("Moved damaged metadata to {}; starting with an empty disk", quarantineDatabase(), e);
            return Database.EMPTY;
        }
        // A killed process may have left transactions in the page cache, which this one would report as durable.
        DurableSnapshotLog.syncFiles(databaseDirectory);
        if (database.tree() != null) {
            writeEpochs(database.progress());
        }
        return database;
    }

    /** Replaces the database by an empty directory, and returns where its files are now. */
    Path quarantineDatabase() throws IOException {
        Path quarantineDirectory = Files.createTempDirectory(directory, "quarantine-");
        Files.move(databaseDirectory, quarantineDirectory, StandardCopyOption.ATOMIC_MOVE);
        Files.createDirectories(databaseDirectory);
        DurableFiles.syncFile(directory);
        return quarantineDirectory;
    }

    /** Lets ZooKeeper create an empty database, with which the member votes. */
    void allowEmptyDatabase(DurableProgress progress) throws IOException {
        // An earlier start without a vote has left the epoch -1, which ZooKeeper refuses beside a database.
        writeEpochs(progress);
        Files.write(directory.resolve("initialize"), new byte[0]);
    }

    Database readDatabase() throws IOException {
        DurableProgress recorded = DurableProgress.readFile(databaseDirectory);
        if (recorded == null) {
            recorded = DurableProgress.EMPTY.withEpochs(
                    readEpoch(ACCEPTED_EPOCH_FILENAME), readEpoch(CURRENT_EPOCH_FILENAME));
        } else {
            TornLogTail.removeTail(databaseDirectory, recorded.getLastZxid());
        }
        DataTree tree = new DataTree();
        NavigableSet<Long> replayedZxids = new TreeSet<>();
        FileTxnSnapLog files = new FileTxnSnapLog(directory.toFile(), directory.toFile());
        try {
            boolean isEmpty = files.findNRecentSnapshots(1).isEmpty() && files.getLastLoggedZxid() == -1;
            long lastZxid = isEmpty
                    ? -1
                    : files.restore(
                            tree, new ConcurrentHashMap<>(), (header, _, _) -> replayedZxids.add(header.getZxid()));
            long snapshotZxid = isEmpty ? -1 : files.getLastSnapshotInfo().zxid;
            checkCompleteness(recorded, snapshotZxid, replayedZxids);
            // ZooKeeper stores a leader's history before that leader's epoch. A member that holds a transaction of an
            // epoch, without a gap, holds the whole history with which the epoch began.
            long currentEpoch = Math.max(recorded.currentEpoch(), ZxidUtils.getEpochFromZxid(lastZxid));
            DurableProgress progress = new DurableProgress(
                    Math.max(recorded.acceptedEpoch(), currentEpoch), currentEpoch, snapshotZxid, List.of());
            for (long zxid : replayedZxids) {
                progress = progress.withTransaction(zxid);
            }
            return new Database(isEmpty ? null : tree, progress);
        } finally {
            files.close();
        }
    }

    private static void checkCompleteness(DurableProgress recorded, long snapshotZxid, NavigableSet<Long> replayedZxids)
            throws IOException {
        List<Long> requiredZxids = new ArrayList<>(recorded.logEndZxids());
        requiredZxids.add(recorded.snapshotZxid());
        replayedZxids.stream()
                .filter(zxid -> ZxidUtils.getCounterFromZxid(zxid) > 1)
                .forEach(zxid -> requiredZxids.add(zxid - 1));
        for (long zxid : requiredZxids) {
            if (zxid > snapshotZxid && !replayedZxids.contains(zxid)) {
                throw new IOException("zxid=0x" + Long.toHexString(zxid)
                        + " is missing from the logs after snapshotZxid=0x" + Long.toHexString(snapshotZxid));
            }
        }
    }

    private long readEpoch(String fileName) throws IOException {
        try {
            return Math.max(
                    0,
                    Long.parseLong(Files.readString(databaseDirectory.resolve(fileName))
                            .strip()));
        } catch (NoSuchFileException e) {
            return 0;
        }
    }

    /** Replaces ZooKeeper's epoch files, which have no checksum. */
    private void writeEpochs(DurableProgress progress) throws IOException {
        writeEpoch(ACCEPTED_EPOCH_FILENAME, progress.acceptedEpoch());
        writeEpoch(CURRENT_EPOCH_FILENAME, progress.currentEpoch());
    }

    private void writeEpoch(String fileName, long epoch) throws IOException {
        var _ = new AtomicFileWritingIdiom(
                databaseDirectory.resolve(fileName).toFile(), (Writer output) -> output.write(Long.toString(epoch)));
    }
}
