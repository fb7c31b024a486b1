package io.shardgate.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class ResourceOptionsTest {
    private static final Machine CONTAINER = new Machine(4, 2L << 30, 1L << 30);

    @Test
    void refusesMemoryAboveTheLimitOfTheContainer() {
        assertThat(resolveMemory("2GiB").memoryBytes()).isEqualTo(2L << 30);
        assertThatThrownBy(() -> resolveMemory("4GiB"))
                .hasMessage("--memory is 4.0 GiB, but the memory limit of this machine or container is 2.0 GiB");
    }

    @ParameterizedTest
    @CsvSource({"STORAGE,1024", "ROUTER,768", "COORDINATOR,512"})
    void refusesAContainerThatTheLargestRequestsCanExceed(Role role, long peakMebibytes) {
        ProcessResources.checkPeakFits(role, new Machine(4, peakMebibytes << 20, 0));
        assertThatThrownBy(() -> ProcessResources.checkPeakFits(role, new Machine(4, (peakMebibytes - 1) << 20, 0)))
                .hasMessageContainingAll(role.getCommandName(), "the memory limit of this machine or container");
    }

    @Test
    void distinguishesSizesThatRoundAlike() {
        assertThatThrownBy(() -> resolveMemory("2049MiB"))
                .hasMessageContainingAll("is 2.0 GiB (2148532224 bytes)", "is 2.0 GiB (2147483648 bytes)");
    }

    private static ProcessResources resolveMemory(String memory) {
        return CommandLine.populateCommand(new ResourceOptions(), "--memory", memory)
                .resolveResources(Role.STORAGE, 1, CONTAINER);
    }
}
