package io.shardgate.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.transport.security.Secret;
import io.shardgate.transport.security.SecuritySettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UsersFileTest {
    private static final SecuritySettings SECURITY =
            new SecuritySettings(new Secret("hidden-client", "test"), null, new Secret("hidden-cluster", "test"), null);

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "'', no user",
        "game hidden, line 1 is not",
        "game read-only, line 1 is not",
        "game read-only hidden #comment, line 1 is not",
        "game read-only hidden hidden hidden, line 1 is not",
        "game read-only hidden;game read-write hidden, line 2 repeats",
        "game read-only hidden-cluster, equals the cluster secret",
        "default read-only hidden, the client password"
    })
    void refusesAnInvalidFileWithoutQuotingPasswords(String lines, String expectedMessage) {
        assertThatThrownBy(() -> new UsersFile(writeFile(lines.replace(';', '\n')), SECURITY))
                .hasMessageContaining(expectedMessage)
                .hasMessageNotContaining("hidden");
    }

    @Test
    void reloadsOnlyAValidFileThatIsNotBeingWritten() throws IOException {
        UsersFile file = new UsersFile(writeFile("\ufeff# comment\r\n\r\ngame read-write old new\r\n"), SECURITY);
        writeFile("game read-");
        file.pollFile();
        file.pollFile();
        writeFile("game read-write ne");
        file.pollFile();
        assertThat(isAccepted(file, "game", "old")).isTrue();

        writeFile("game read-write new");
        file.pollFile();
        file.pollFile();

        assertThat(isAccepted(file, "game", "old")).isFalse();
        assertThat(isAccepted(file, "game", "new")).isTrue();
        assertThat(isAccepted(file, "default", "hidden-client")).isTrue();
    }

    private Path writeFile(String text) throws IOException {
        return Files.writeString(directory.resolve("users"), text);
    }

    private static boolean isAccepted(UsersFile file, String name, String password) {
        return file.getUsers().authenticateUser(name.getBytes(UTF_8), password.getBytes(UTF_8)) != null;
    }
}
