package io.shardgate.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.server.LearnedCoordinators;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A coordinator has adopted its addresses, and has then stored the replacement of another one. */
class RepeatedAdoptionTest {
    private static final String OWN_ADDRESS = "b:1";
    private static final List<String> FOUNDING_ADDRESSES = List.of("a:1", OWN_ADDRESS, "c:1");
    private static final Ensemble SUCCESSOR =
            Ensemble.createInitial(FOUNDING_ADDRESSES).replaceMember("a:1", new Ensemble.Position("d:1", 7), 1);

    @TempDir
    Path directory;

    @BeforeEach
    void storeReplacement() throws IOException {
        startCoordinator(true, FOUNDING_ADDRESSES);
        Files.createDirectories(EnsembleFile.getDirectory(directory));
        EnsembleFile.writeEnsemble(directory, SUCCESSOR);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "#crc32c=00000000\nadopted=true\nowner=b:1 [a:1, b:1, c:1]\n"})
    void damagedAddressFileKeepsTheMemberList(String damagedContent) throws IOException {
        Files.writeString(directory.resolve("learned-coordinators"), damagedContent);

        assertThat(startCoordinator(true, FOUNDING_ADDRESSES)).isEqualTo(SUCCESSOR);
        assertThat(startCoordinator(true, FOUNDING_ADDRESSES)).isEqualTo(SUCCESSOR);
    }

    @Test
    void commandLineWithTheCurrentMembersKeepsTheMemberList() throws IOException {
        assertThat(startCoordinator(true, List.of(OWN_ADDRESS, "c:1", "d:1"))).isEqualTo(SUCCESSOR);
    }

    @Test
    void copyAtOtherAddressesAdoptsDespiteADamagedAddressFile() throws IOException {
        Files.writeString(directory.resolve("learned-coordinators"), "");

        assertThat(startCoordinator(true, List.of(OWN_ADDRESS, "x:1", "y:1"))).isNull();
    }

    @Test
    void startWithoutTheOptionAllowsAnotherAdoption() throws IOException {
        assertThat(startCoordinator(false, FOUNDING_ADDRESSES)).isEqualTo(SUCCESSOR);
        Files.writeString(directory.resolve("learned-coordinators"), "");

        assertThat(startCoordinator(true, FOUNDING_ADDRESSES)).isNull();
    }

    /** Returns the stored member list, or null. */
    private Ensemble startCoordinator(boolean isAdopting, List<String> addresses) throws IOException {
        LearnedCoordinators.locateInDataDirectory(directory, OWN_ADDRESS, addresses)
                .recordAdoption(isAdopting);
        return EnsembleFile.readEnsemble(
                new ZooKeeperSettings(directory, "b", 1, OWN_ADDRESS, addresses, null, null, null));
    }
}
