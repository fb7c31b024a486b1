package io.shardgate.router.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.router.RouterFixture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiagnosisCommandsTest {
    private final RouterFixture fixture = new RouterFixture();
    private final RecordingClient client = new RecordingClient(fixture.router);

    @Test
    void logsASlowRequestWithItsKeyAndClientButWithoutItsValue() {
        client.sendCommands("CLIENT SETNAME shop");
        executeWrite(9);
        assertThat(client.sendCommands("SLOWLOG LEN")).isEqualTo(":0\r\n");
        executeWrite(12);
        assertThat(client.sendCommands("SLOWLOG GET"))
                .contains(":12000\r\n*3\r\n$3\r\nSET\r\n$1\r\nb\r\n", "sends=1 router_us=0 storage_us=12000)")
                .endsWith("$4\r\nshop\r\n")
                .doesNotContain("secret");
        assertThat(client.sendCommands("SLOWLOG RESET", "SLOWLOG GET -1")).isEqualTo("+OK\r\n*0\r\n");
    }

    @Test
    void keepsOnlyTheNewestSlowRequests() {
        for (int index = 0; index < 130; index++) {
            executeWrite(10);
        }
        assertThat(client.sendCommands("SLOWLOG LEN", "SLOWLOG GET 1")).startsWith(":128\r\n*1\r\n*6\r\n:129\r\n");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SLOWLOG GET -2",
                "SLOWLOG GET x",
                "SLOWLOG TRIM",
                "HOTTAGS x",
                "HOTTAGS 1 2",
                "CLIENT KILL",
                "CLIENT KILL ID x",
                "CLIENT KILL AGE 1",
                "CLIENT KILL host:1",
                "CLIENT LIST ID"
            })
    void refusesInvalidArguments(String command) {
        String immediateOutput = client.sendCommands(command);
        fixture.environment.advanceMillis(1);

        assertThat(immediateOutput + client.takeOutput()).startsWith("-ERR ");
    }

    private void executeWrite(long durationMillis) {
        client.sendCommands("SET b secret");
        var request = fixture.takeOnlyRequest();
        fixture.environment.advanceMillis(durationMillis);
        fixture.sendReply(request, "+OK\r\n", 1);
        assertThat(client.takeOutput()).isEqualTo("+OK\r\n");
    }
}
