package io.shardgate.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.transport.security.Secret;
import io.shardgate.transport.security.SecuritySettings;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UsersFileTest {
    private static final SecuritySettings SECURITY =
            new SecuritySettings(new Secret("hidden-client", "test"), null, new Secret("hidden-cluster", "test"), null);

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "game read-only hid\u200bden, line 1 has an invisible character",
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

    @Test
    void refusesToStartWithoutAnyLogin() {
        assertThatThrownBy(() -> new UsersFile(writeFile(""), SecuritySettings.NONE))
                .hasMessageContaining("no user");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "# contractor read-write old"})
    void removesTheLastUser(String remainingText) throws IOException {
        UsersFile file = new UsersFile(writeFile("contractor read-write old"), SECURITY);

        writeFile(remainingText);
        file.pollFile();
        file.pollFile();

        assertThat(isAccepted(file, "contractor", "old")).isFalse();
        assertThat(isAccepted(file, "default", "hidden-client")).isTrue();
        assertThat(file.getProblem()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"game read-write old # comment, UTF-8", "game read-write old, UTF-16"})
    void invalidFileStillRemovesAUserAndIsAProblem(String text, String charsetName) throws IOException {
        Path path = writeFile("game read-write old\ncontractor read-write old");
        UsersFile file = new UsersFile(path, SECURITY);

        Files.writeString(path, text, Charset.forName(charsetName));
        file.pollFile();
        file.pollFile();

        assertThat(isAccepted(file, "contractor", "old")).isFalse();
        assertThat(isAccepted(file, "game", "old")).isTrue();
        assertThat(isAccepted(file, "default", "hidden-client")).isTrue();
        assertThat(file.getProblem()).contains("line 1");
    }

    @Test
    void invalidFileStillRemovesAPassword() throws IOException {
        UsersFile file = new UsersFile(writeFile("game read-write leaked new"), SECURITY);

        writeFile("game read-write new\ninvalid line");
        file.pollFile();
        file.pollFile();

        assertThat(isAccepted(file, "game", "leaked")).isFalse();
        assertThat(isAccepted(file, "game", "new")).isTrue();
        assertThat(file.getProblem()).contains("line 2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"game read-write old\u00a0new", "game\tread-write old\u3000new\u00a0"})
    void anyWhiteSpaceSeparatesPasswords(String text) throws IOException {
        UsersFile file = new UsersFile(writeFile(text), SECURITY);

        assertThat(isAccepted(file, "game", "old")).isTrue();
        assertThat(isAccepted(file, "game", "new")).isTrue();
    }

    private Path writeFile(String text) throws IOException {
        return Files.writeString(directory.resolve("users"), text);
    }

    private static boolean isAccepted(UsersFile file, String name, String password) {
        return file.getUsers().authenticateUser(name.getBytes(UTF_8), password.getBytes(UTF_8)) != null;
    }
}
