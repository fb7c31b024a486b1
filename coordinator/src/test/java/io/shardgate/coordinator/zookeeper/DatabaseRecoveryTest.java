package io.shardgate.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.shardgate.coordinator.zookeeper.DatabaseRecovery.Database;
import io.shardgate.core.file.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.apache.zookeeper.txn.CreateTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** After damage to any one file, a member holds everything that it had made durable, or nothing. */
class DatabaseRecoveryTest {
    private static final int EPOCH_COUNT = 4;

    @TempDir
    Path directory;

    private final Map<String, byte[]> contentsByName = new TreeMap<>();
    private final List<String> nodePaths = new ArrayList<>();

    @BeforeEach
    void writeDatabase() throws IOException {
        DurableSnapshotLog files = new DurableSnapshotLog(directory, DurableProgress.EMPTY);
        DataTree tree = new DataTree();
        for (int epoch = 1; epoch <= EPOCH_COUNT; epoch++) {
            if (epoch <= 2) {
                files.save(tree, new ConcurrentHashMap<>(), true);
            }
            files.saveEpochs(epoch, epoch);
            for (int counter = 1; counter <= 3; counter++) {
                long zxid = ZxidUtils.makeZxid(epoch, counter);
                nodePaths.add("/node-" + zxid);
                TxnHeader header = new TxnHeader(1, 0, zxid, 0, OpCode.create);
                CreateTxn creation =
                        new CreateTxn(nodePaths.getLast(), new byte[1], ZooDefs.Ids.OPEN_ACL_UNSAFE, false, -1);
                files.append(new Request(1, 0, OpCode.create, header, creation, zxid));
                tree.processTxn(header, creation);
            }
            files.commit();
            files.rollLog();
        }
        files.close();
        for (Path file : DurableFiles.listDirectory(directory.resolve("version-2"))) {
            byte[] content = Files.readAllBytes(file);
            boolean isPaddedLog = file.getFileName().toString().startsWith("log.");
            contentsByName.put(file.getFileName().toString(), isPaddedLog ? Arrays.copyOf(content, 400) : content);
        }
    }

    @Test
    void keepsIntactFiles() throws IOException {
        assertWhole(recoverCopy(contentsByName));
    }

    @Test
    void detectsFlippedBits() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        for (var file : contentsByName.entrySet()) {
            for (int offset = 0; offset < file.getValue().length; offset += random.nextInt(1, 6)) {
                byte[] damaged = file.getValue().clone();
                damaged[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
                Map<String, byte[]> contents = new TreeMap<>(contentsByName);
                contents.put(file.getKey(), damaged);
                assertWholeOrEmpty(recoverCopy(contents));
            }
        }
    }

    @Test
    void detectsTruncatedAndMissingFiles() throws IOException {
        for (var file : contentsByName.entrySet()) {
            Map<String, byte[]> contents = new TreeMap<>(contentsByName);
            for (int length = 0; length < file.getValue().length; length += 37) {
                contents.put(file.getKey(), Arrays.copyOf(file.getValue(), length));
                assertWholeOrEmpty(recoverCopy(contents));
            }
            contents.remove(file.getKey());
            assertWholeOrEmpty(recoverCopy(contents));
        }
    }

    @Test
    void keepsEverythingAfterPowerLossWithinAnUnsyncedRecord() throws IOException {
        ByteBuffer log = ByteBuffer.wrap(Arrays.copyOf(contentsByName.get("log.400000001"), 4096));
        int endOffset = 16 + 3 * (13 + log.getInt(24));
        // The sectors with the record's header and its end marker reached the disk, and those between them did not.
        log.putLong(endOffset, 12345).putInt(endOffset + 8, 2000).put(endOffset + 12 + 2000, (byte) 'B');
        contentsByName.put("log.400000001", log.array());

        assertWhole(recoverCopy(contentsByName));
    }

    @Test
    void keepsEverythingAfterPowerLossBeforeTheFirstSyncOfALog() throws IOException {
        contentsByName.put("log.400000004", new byte[4096]);

        assertWhole(recoverCopy(contentsByName));
    }

    @Test
    void truncationAlsoRemovesTransactionsFromASnapshot() throws IOException {
        Database database = new DatabaseRecovery(directory).recoverDatabase();
        DurableSnapshotLog files = new DurableSnapshotLog(directory, database.progress());
        // A server that wins an election writes a snapshot before its last transactions have committed.
        files.save(database.tree(), new ConcurrentHashMap<>(), true);
        assertThat(files.truncateLog(ZxidUtils.makeZxid(3, 2))).isTrue();
        files.close();

        DataTree tree = new DatabaseRecovery(directory).recoverDatabase().tree();
        assertThat(nodePaths.stream().filter(path -> tree.getNode(path) != null))
                .isEqualTo(nodePaths.subList(0, 8));
    }

    @Test
    void unreadableFileStopsTheStartWithoutQuarantine() throws IOException {
        Files.createDirectory(directory.resolve("version-2/log.500000001"));
        assertThatIOException().isThrownBy(new DatabaseRecovery(directory)::recoverDatabase);
        assertThat(directory).isDirectoryNotContaining("glob:**/quarantine-*");
    }

    private Database recoverCopy(Map<String, byte[]> contents) throws IOException {
        Path copy = Files.createTempDirectory(directory, "copy-");
        DatabaseRecovery recovery = new DatabaseRecovery(copy);
        for (var file : contents.entrySet()) {
            Files.write(copy.resolve("version-2").resolve(file.getKey()), file.getValue());
        }
        return recovery.recoverDatabase();
    }

    private void assertWholeOrEmpty(Database database) {
        if (database.tree() != null) {
            assertWhole(database);
        }
    }

    private void assertWhole(Database database) {
        assertThat(nodePaths).allMatch(path -> database.tree().getNode(path) != null);
        assertThat(database.progress().currentEpoch()).isEqualTo(EPOCH_COUNT);
        assertThat(database.progress().acceptedEpoch()).isEqualTo(EPOCH_COUNT);
    }
}
