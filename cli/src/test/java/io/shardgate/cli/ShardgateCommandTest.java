package io.shardgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.ExitCode;

class ShardgateCommandTest {
    @Test
    void refusesAnOptionBeforeItsSubcommand() {
        assertThat(new ShardgateCommand().executeCommandLine("move", "--json", "list"))
                .isEqualTo(ExitCode.USAGE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "--request-timeout=0s",
                "--request-id-retention=0s",
                "--event-loops=0",
                "--batch-interval=1s",
                "--third-copy-interval=1s"
            })
    void createsNoClusterWithAnInvalidServerSetting(String option, @TempDir Path parent) {
        Path directory = parent.resolve("cluster");

        // Without the check, the invalid port fails the command after it has created the directory.
        int exitCode = new ShardgateCommand()
                .executeCommandLine("cluster", "up", "--base-port=0", "--dir=" + directory, option);

        assertThat(exitCode).isEqualTo(ExitCode.SOFTWARE);
        assertThat(directory).doesNotExist();
    }
}
