package io.shardgate.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemberDirectoriesTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"live/stores/shard-0-move-0-revision-0", "quarantine-000001-node"})
    void refusesToOmitAMemberWithData(String content) throws IOException {
        Files.createDirectories(directory.resolve("members/3").resolve(content));

        assertThatThrownBy(() -> MemberDirectories.checkDirectories(directory, 2))
                .hasMessageContaining("members/3")
                .hasMessageContaining("Start with --members 4");
        MemberDirectories.checkDirectories(directory, 4);
    }

    @Test
    void omitsAMemberThatHasNeverJoined() throws IOException {
        Files.createDirectories(directory.resolve("members/1/live/stores"));

        MemberDirectories.checkDirectories(directory, 1);

        assertThat(MemberDirectories.listDirectories(directory))
                .containsExactly(directory, directory.resolve("members/1"));
    }
}
