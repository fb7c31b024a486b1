package io.shardgate.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.backup.backend.ObjectStores;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.RestorePoint.ArchivedCheckpoint;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.backup.format.SegmentName;
import io.shardgate.protocol.ShardIds;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChainExtensionTest {
    private static final ArchivedCheckpoint CHECKPOINT = new ArchivedCheckpoint(1, 1, 1);
    private static final ShardChain PREVIOUS = new ShardChain(0, 0, 5, List.of(), CHECKPOINT, 0);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void missingSegmentOfAnAncestorIsFound(boolean areNamesReported, @TempDir Path directory) throws IOException {
        ClusterArchive archive = ClusterArchive.createArchive(new ObjectStores(), "file://" + directory, 1);
        int childId = ShardIds.listChildIds(0).getLast();
        List<SegmentName> names =
                List.of(new SegmentName(0, 5, 7), new SegmentName(0, 7, 8), new SegmentName(childId, 8, 9));
        for (SegmentName name : names) {
            archive.writeSegment(name, List.of());
        }
        ChainExtension extension = ChainExtension.listExtensions(
                        List.of(PREVIOUS),
                        List.of(new ShardChain(childId, 0, 9, List.of(), CHECKPOINT, 0)),
                        areNamesReported ? names : List.of())
                .getFirst();
        assertThat(extension.findMissingObject(archive)).isEmpty();

        Files.delete(directory.resolve("1").resolve(names.get(1).formatPath()));

        assertThat(extension.findMissingObject(archive)).get().asString().contains("8-after-");
    }

    @Test
    void rangeOfSeveralSegmentsFromAnEarlierReleaseIsComplete(@TempDir Path directory) throws IOException {
        ClusterArchive archive = ClusterArchive.createArchive(new ObjectStores(), "file://" + directory, 1);
        archive.writeSegment(new SegmentName(0, 5, 7), List.of());
        archive.writeSegment(new SegmentName(0, 7, 9), List.of());

        ChainExtension extension = ChainExtension.listExtensions(
                        List.of(PREVIOUS),
                        List.of(new ShardChain(0, 0, 9, List.of(), CHECKPOINT, 0)),
                        List.of(new SegmentName(0, 5, 9)))
                .getFirst();

        assertThat(extension.findMissingObject(archive)).isEmpty();
    }

    @Test
    void unchangedChainAndNewChainAfterAGapNeedNoObject() {
        for (ShardChain chain : List.of(PREVIOUS, new ShardChain(0, 9, 9, List.of(), null, 0))) {
            assertThat(ChainExtension.listExtensions(List.of(PREVIOUS), List.of(chain), List.of()))
                    .isEmpty();
        }
    }
}
