package io.shardgate.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.router.dispatch.ClientUsers;
import io.shardgate.testing.FuzzInputs;
import io.shardgate.transport.security.SecuritySettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UsersFileFuzzTest {
    private static final String VALID_TEXT =
            "# comment\ngame read-write hidden-1 hidden-2\r\nsupport\tread-only hidden-3\n";

    /** Each character is one byte. */
    private static final List<String> INSERTIONS =
            List.of(" ", "\t", "\n", "\r", "#", "\0", "x", "x".repeat(1_020), "\303\251", "\302\240", "\377");

    @Test
    void mutatedFileIsRefusedWithoutPasswordsOrGrantsWhatItsLinesSay(@TempDir Path directory) throws IOException {
        FuzzInputs inputs = new FuzzInputs();
        Path file = directory.resolve("users");
        int iterationCount = FuzzInputs.getIterationCount(2_000);
        int refusalCount = 0;
        for (int iteration = 0; iteration < iterationCount; iteration++) {
            Files.writeString(file, inputs.mutateText(VALID_TEXT, INSERTIONS), ISO_8859_1);
            ClientUsers users;
            try {
                users = new UsersFile(file, new SecuritySettings(null, null, null, null)).getUsers();
            } catch (IllegalArgumentException e) {
                assertThat(e).hasMessageStartingWith("--users-file ").hasMessageNotContaining("hidden");
                refusalCount++;
                continue;
            }
            new String(Files.readAllBytes(file), UTF_8)
                    .lines()
                    .map(line -> line.replace('\u00a0', ' ').strip())
                    .filter(line -> !line.isEmpty() && !line.startsWith("#"))
                    .forEach(line -> assertUserIsDefined(users, List.of(line.split("[ \t]+", -1))));
        }
        assertThat(refusalCount).isBetween(iterationCount / 10, iterationCount * 9 / 10);
    }

    private static void assertUserIsDefined(ClientUsers users, List<String> words) {
        byte[] name = words.getFirst().getBytes(UTF_8);
        assertThat(words).hasSizeBetween(3, 4);
        for (String password : words.subList(2, words.size())) {
            assertThat(users.authenticateUser(name, password.getBytes(UTF_8)))
                    .as("%s", words)
                    .returns(words.get(1).equals("read-write"), ClientUsers.User::mayWrite);
            assertThat(users.authenticateUser(name, (password + "!").getBytes(UTF_8)))
                    .isNull();
        }
    }
}
