package io.shardgate.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LearnedCoordinatorsTest {
    @TempDir
    Path directory;

    @BeforeEach
    void storeLearnedAddresses() throws IOException {
        Files.writeString(
                directory.resolve("learned-coordinators"),
                "owner=node [a, b, c]\ndial=d,e,f\nmembers=d,e,f\n",
                StandardOpenOption.CREATE,
                StandardOpenOption.APPEND);
    }

    @Test
    void onlyAnUnchangedCommandLineUsesTheLearnedAddresses() {
        assertThat(startNode("node", false, "c", "b", "a")).containsExactly("d", "e", "f");
        assertThat(startNode("node", false, "a", "x", "y")).containsExactly("a", "x", "y");
        assertThat(startNode("copy", false, "a", "b", "c")).containsExactly("a", "b", "c");
    }

    @Test
    void incarnationsNeedTheSameContinuityIdAndCommandLine() {
        List<String> addresses = List.of("a", "b", "c");
        LearnedCoordinators learned = LearnedCoordinators.locateInDataDirectory(directory, "node", addresses);
        learned.storeIncarnations(7, List.of(-1L, 2L));

        assertThat(learned.readIncarnations(7)).containsExactly(-1L, 2L);
        assertThat(learned.readIncarnations(8)).isEmpty();
        assertThat(LearnedCoordinators.locateInDataDirectory(directory, "copy", addresses)
                        .readIncarnations(7))
                .isEmpty();
        learned.recordAdoption(true);
        assertThat(learned.readIncarnations(7)).isEmpty();
    }

    @Test
    void adoptionDropsTheAddressesOnlyAtItsFirstStart() throws IOException {
        assertThat(startNode("node", true, "a", "b", "c")).containsExactly("a", "b", "c");
        storeLearnedAddresses();
        assertThat(startNode("node", true, "a", "b", "c")).containsExactly("d", "e", "f");
        assertThat(startNode("node", false, "a", "b", "c")).containsExactly("d", "e", "f");
        assertThat(startNode("node", true, "a", "b", "c")).containsExactly("a", "b", "c");
    }

    @Test
    void commandLineWithTheLearnedAddressesNeedsNoAdoption() throws IOException {
        Files.writeString(directory.resolve("coordinators"), "a\nb\nc\n");
        new RecordedCoordinators(directory, List.of("d", "e", "f"), null).checkAddresses();

        assertThat(directory.resolve("coordinators")).hasContent("a\nb\nc\nd\ne\nf\n");
    }

    @Test
    void flippedBitInTheMemberAddressesIsDetected() throws IOException {
        // These starts make the node rewrite the file in its current format.
        startNode("node", true, "a", "b", "c");
        storeLearnedAddresses();
        startNode("node", false, "a", "b", "c");
        Path file = directory.resolve("learned-coordinators");
        assertThat(file).content().contains("members=d,e,f");

        Files.writeString(file, Files.readString(file).replace("members=d,e,f", "members=d,e,g"));

        assertThat(LearnedCoordinators.readAddresses(directory))
                .as("the member addresses from a damaged file")
                .doesNotContain("g");
    }

    @Test
    void startAddsAMissingChecksum() throws IOException {
        storeLearnedAddresses();
        Path file = directory.resolve("learned-coordinators");
        Files.writeString(file, Files.readString(file).replaceAll("#crc32c=.*\n", ""));
        assertThat(file).content().doesNotContain("crc32c=");

        startNode("node", false, "a", "b", "c");

        assertThat(file).content().contains("crc32c=", "members=d,e,f");
    }

    private List<String> startNode(String ownAddress, boolean isAdopting, String... configuredAddresses) {
        LearnedCoordinators learned =
                LearnedCoordinators.locateInDataDirectory(directory, ownAddress, List.of(configuredAddresses));
        learned.recordAdoption(isAdopting);
        return learned.loadDirectory(Runnable::run).getAddresses();
    }
}
