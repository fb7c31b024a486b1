package io.shardgate.router.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.router.RouterFixture;
import io.shardgate.router.dispatch.ClientUsers;
import io.shardgate.router.dispatch.ClientUsers.Definition;
import io.shardgate.router.dispatch.RouterSettings;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UserAccessTest {
    private static final String WRITING_TXN = "TXN 2 GET b 3 SET b 1";

    private final ClientUsers users = new ClientUsers(List.of());
    private final RouterFixture fixture = new RouterFixture(
            RouterSettings.createDefault(RouterFixture.COORDINATORS).withUsers(users));
    private final RecordingClient client = new RecordingClient(fixture.router);

    @BeforeEach
    void authenticateReader() {
        defineUser(false, "first", "second");
        assertThat(client.sendCommands("AUTH game second", "ACL WHOAMI")).isEqualTo("+OK\r\n$4\r\ngame\r\n");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET b 1",
                "INCR b",
                "GETDEL b",
                "ERASETAG b",
                "CANCELREQUEST b id",
                "FAULT HOLDMAP ON",
                "SLOWLOG RESET",
                "CLIENT KILL ID 2",
                WRITING_TXN,
                "TXN 2 GET a 3 SET b 1",
                "SESSION NEW REQID id " + WRITING_TXN,
                "MULTIPLEX,CALL 1 -1 0 id " + WRITING_TXN,
                "MULTI,GET b,SET b 1,EXEC"
            })
    void refusesEveryFormOfWriteFromAReadOnlyUser(String commands) {
        assertThat(client.sendCommands(commands.split(",", -1))).contains("-NOPERM User game is read-only");
        assertThat(fixture.takeRequests()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"GET b", "TXN 2 GET b", "SESSION NEW GET b", "MULTIPLEX,CALL 1 -1 0  GET b", "MULTI,GET b,EXEC"})
    void forwardsEveryFormOfRead(String commands) {
        client.sendCommands(commands.split(",", -1));
        assertThat(fixture.takeRequests()).hasSize(1);
    }

    @Test
    void appliesAChangeOfAccessToAQueuedTransaction() {
        defineUser(true, "second");
        assertThat(client.sendCommands("MULTI", "SET b 1")).endsWith("+QUEUED\r\n");
        defineUser(false, "second");
        assertThat(client.sendCommands("EXEC")).startsWith("-NOPERM");
        assertThat(fixture.takeRequests()).isEmpty();
    }

    @Test
    void closesAConnectionWhosePasswordIsRemovedEvenIfItReturns() {
        defineUser(false, "first");
        defineUser(false, "first", "second");
        assertThat(client.sendCommands("GET b")).isEmpty();
        assertThat(client.isClosed).isTrue();
        assertThat(fixture.takeRequests()).isEmpty();
    }

    @Test
    void keepsAConnectionWhenAnotherPasswordIsRemoved() {
        defineUser(false, "second", "third");
        assertThat(client.sendCommands("AUTH game first", "AUTH third", "PING"))
                .matches("(-WRONGPASS .*\r\n){2}\\+PONG\r\n");
        assertThat(client.sendCommands("RESET", "PING")).contains("-NOAUTH");
        assertThat(client.sendCommands("HELLO 3 AUTH game third")).startsWith("%7");
    }

    @Test
    void closesTheConnectionOfARemovedUserEvenIfTheNameReturns() {
        users.replaceUsers(List.of());
        defineUser(true, "third");
        assertThat(client.sendCommands("GET b")).isEmpty();
        assertThat(client.isClosed).isTrue();
        assertThat(fixture.takeRequests()).isEmpty();
    }

    private void defineUser(boolean mayWrite, String... passwords) {
        users.replaceUsers(List.of(new Definition("game", mayWrite, List.of(passwords))));
    }
}
