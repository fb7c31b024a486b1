package io.shardgate.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordedCoordinatorsTest {
    @TempDir
    Path directory;

    @Test
    void recordsEveryAddressOfStartsThatNameAKnownOne() {
        createRecord("a:1", "b:1").checkAddresses();
        createRecord("b:1", "c:1").checkAddresses();
        createRecord("c:1").checkAddresses();
        assertThat(directory.resolve("coordinators")).hasContent("a:1\nb:1\nc:1\n");
    }

    @Test
    void refusesOtherAddressesUntilTheyAreAdoptedAndThenRefusesTheFormerOnes() {
        createRecord("a:1").checkAddresses();
        assertThatThrownBy(createRecord("x:1")::checkAddresses)
                .hasMessageContainingAll("[a:1]", "[x:1]", "--adopt-coordinators");
        assertThat(directory.resolve("coordinators")).hasContent("a:1\n");

        createRecord("x:1").adoptAddresses();
        createRecord("x:1").checkAddresses();
        assertThatThrownBy(createRecord("a:1")::checkAddresses).hasMessageContaining("[x:1]");
    }

    @Test
    void refusesACopyThatKeepsTheExternalEnsembleOfTheOriginal() {
        new RecordedCoordinators(directory, List.of("a:1"), "original:2181").checkAddresses();
        assertThatThrownBy(new RecordedCoordinators(directory, List.of("x:1"), "original:2181")::adoptAddresses)
                .hasMessageContaining("its own ensemble");
        new RecordedCoordinators(directory, List.of("x:1"), "copy:2181").adoptAddresses();
        assertThat(directory.resolve("coordinators")).hasContent("--zookeeper copy:2181\nx:1\n");
    }

    private RecordedCoordinators createRecord(String... addresses) {
        return new RecordedCoordinators(directory, List.of(addresses), null);
    }
}
