package io.shardgate.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.coordinator.metadata.WriteWitness;
import io.shardgate.core.file.ContinuityDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemberContinuityTest {
    private static final String ADDRESS = "127.0.0.1:7000";
    private static final WriteWitness WITNESS = new WriteWitness(5, 7, 1, WriteWitness.NONE.version(), 5);

    @TempDir
    Path directory;

    @BeforeEach
    void recordWitness() throws IOException {
        try (MemberContinuity continuity = openRecord("first")) {
            continuity.recordWriteWitness(WITNESS);
        }
    }

    @Test
    void restartContinuesTheWitnessAsANewProcess() throws IOException {
        try (MemberContinuity continuity = openRecord("first")) {
            assertThat(continuity.getWriteWitness().id()).isEqualTo(WITNESS.id());
            assertThat(continuity.getWriteWitness().processId()).isNotEqualTo(WITNESS.processId());
        }
    }

    @Test
    void returnToAFormerDirectoryContinuesNoWitness() throws IOException {
        openRecord("second").close();

        try (MemberContinuity continuity = openRecord("first")) {
            assertThat(continuity.getWriteWitness()).isEqualTo(WriteWitness.NONE);
        }
    }

    private MemberContinuity openRecord(String directoryName) throws IOException {
        return new MemberContinuity(new ZooKeeperSettings(
                Files.createDirectories(directory.resolve(directoryName)),
                "127.0.0.1",
                7000,
                ADDRESS,
                List.of(ADDRESS),
                null,
                null,
                null,
                new ContinuityDirectory(directory.resolve("records"))));
    }
}
