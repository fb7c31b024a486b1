package io.shardgate.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.codec.RecordCodec;
import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.disk.DiskSettings;
import io.shardgate.disk.FileDisk;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.storage.state.GroupSnapshot;
import io.shardgate.storage.state.ShardPhase;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A quarantined store ends at {@link #STORED_SEQUENCE}, and the log has one later write. */
class ShardSalvageReplayTest {
    private static final StoreId STORE_ID = new StoreId(0, 0);
    private static final long STORED_SEQUENCE = 5;
    private static final long CLUSTER_ID = 7;

    @TempDir
    Path directory;

    /** A split, a forced recovery, and a pool's creation, none of which logs a write. */
    static Stream<SequenceRange> streamGaps() {
        return Stream.of(
                SequenceRange.createSplitRange(STORED_SEQUENCE),
                new SequenceRange(STORED_SEQUENCE + 1, STORED_SEQUENCE + 1, 1_000),
                SequenceRange.createRestartRange(STORED_SEQUENCE, 1_000));
    }

    @ParameterizedTest
    @MethodSource("streamGaps")
    void storeIsContinuedAcrossSkippedSequences(SequenceRange gap) throws IOException {
        quarantineStore("first");
        writeMember("first", gap.last() + 2, List.of(gap));

        assertSalvage(gap.last() + 2, "first");
    }

    @Test
    void storeWithAWriteThatARecoveryMayHaveReplacedIsNamedAndNotUsed() {
        quarantineStore("first");
        writeMember("first", 1_002, List.of(new SequenceRange(STORED_SEQUENCE, STORED_SEQUENCE + 1, 1_000)));

        assertThatThrownBy(() -> salvageShard("first"))
                .hasMessageContainingAll("quarantine-000001-shard-0-move-0", "forced recovery");
    }

    @Test
    void storeInTheQuarantineOfAWholeNodeIsUsed() throws IOException {
        writeMember("first", STORED_SEQUENCE + 1, List.of());
        quarantineNode("second", CLUSTER_ID);

        assertSalvage(STORED_SEQUENCE + 1, "first", "second");
    }

    @Test
    void quarantineOfAWholeNodeSufficesWithoutAnIntactMember() throws IOException {
        writeMember("first", STORED_SEQUENCE + 1, List.of());
        quarantineNode("first", CLUSTER_ID);

        assertThat(salvageShard("first")).isEqualTo(STORED_SEQUENCE + 1);
    }

    @Test
    void quarantinedLogsContinueTheStoreWithoutTheEntryThatALaterTermHasReplaced() throws IOException {
        writeMember("first", STORED_SEQUENCE, List.of());
        writeMember("second", STORED_SEQUENCE, List.of());
        appendWrite("first", 1, "replaced");
        appendWrite("second", 2, "logged");
        quarantineNode("first", CLUSTER_ID);
        quarantineNode("second", CLUSTER_ID);

        assertSalvage(STORED_SEQUENCE + 1, "first", "second");
    }

    @Test
    void quarantinedNodeOfAnotherClusterIsNamedAndNotUsed() {
        quarantineNode("first", CLUSTER_ID + 1);
        writeMember("first", STORED_SEQUENCE + 1, List.of());

        assertThatThrownBy(() -> salvageShard("first"))
                .hasMessageContainingAll("quarantine-000001-node", "clusterId=8");
    }

    private void assertSalvage(long expectedSequence, String... nodeIds) throws IOException {
        assertThat(salvageShard(nodeIds)).isEqualTo(expectedSequence);
        try (FileDisk disk = openDisk(nodeIds[0])) {
            var snapshot = disk.openStore(STORE_ID).openSnapshot();
            assertThat(snapshot.getSequence()).isEqualTo(expectedSequence);
            assertThat(List.of("stored", "logged"))
                    .allSatisfy(name -> assertThat(
                                    snapshot.getStoredValue(createChange(name).key(), _ -> {}))
                            .isNotNull());
            snapshot.closeSnapshot();
        }
    }

    private long salvageShard(String... nodeIds) throws IOException {
        return ShardSalvage.salvageShard(
                        0, Stream.of(nodeIds).map(directory::resolve).toList())
                .sequence();
    }

    private void appendWrite(String nodeId, long term, String name) {
        try (FileDisk disk = openDisk(nodeId)) {
            byte[] payload = new ShardWrite(0, STORED_SEQUENCE + 1, List.of(createChange(name))).encodePayload();
            disk.openLog().appendEntries(List.of(new LogEntry(term, payload)));
        }
    }

    private void quarantineStore(String nodeId) {
        try (FileDisk disk = openDisk(nodeId)) {
            writeStore(disk);
            disk.quarantineStore(STORE_ID, "a damaged block");
        }
    }

    private void quarantineNode(String nodeId, long clusterId) {
        FileDisk disk = openDisk(nodeId);
        writeStore(disk);
        writeIdentity(disk, clusterId);
        disk.quarantineFiles("a damaged log");
        openDisk(nodeId).close();
    }

    private void writeMember(String nodeId, long sequence, List<SequenceRange> lostRanges) {
        try (FileDisk disk = openDisk(nodeId)) {
            writeIdentity(disk, CLUSTER_ID);
            byte[] payload = new ShardWrite(0, sequence, List.of(createChange("logged"))).encodePayload();
            disk.openLog().appendEntries(List.of(new LogEntry(1, payload)));
            var shard = new GroupSnapshot.Shard(
                    new ShardRoute(0, 1, 0),
                    null,
                    ShardPhase.OWNED,
                    0,
                    0,
                    sequence,
                    lostRanges,
                    null,
                    0,
                    List.of(),
                    null,
                    null,
                    0);
            disk.writeStateFile(
                    GroupSnapshot.FILE_NAME,
                    new GroupSnapshot(
                                    1,
                                    List.of(),
                                    1,
                                    0,
                                    List.of(shard),
                                    List.of(),
                                    FormatLevels.MAX_SUPPORTED,
                                    null,
                                    null)
                            .encodeSnapshot());
        }
    }

    private static void writeIdentity(FileDisk disk, long clusterId) {
        disk.writeStateFile(
                "member",
                new RecordCodec<>(SalvageSource.GroupIdentity.class)
                        .encodeRecord(new SalvageSource.GroupIdentity(clusterId, 0)));
    }

    private static void writeStore(FileDisk disk) {
        ShardStore store = disk.openStore(STORE_ID);
        store.applyBatch(List.of(createChange("stored")), STORED_SEQUENCE);
        store.flushStore();
        store.closeStore();
    }

    private static RowChange createChange(String name) {
        return RowChange.createChange(("J" + name).getBytes(UTF_8), name.getBytes(UTF_8));
    }

    private FileDisk openDisk(String nodeId) {
        return FileDisk.openDisk(new DiskSettings(directory.resolve(nodeId), 32 << 20, nodeId, "unused:1"));
    }
}
