package io.shardgate.router.connection;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.protocol.RespValues;
import io.shardgate.router.RouterFixture;
import io.shardgate.testing.FuzzCommands;
import io.shardgate.testing.FuzzInputs;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CommandFuzzTest {
    private static final List<String> COMMANDS =
            Stream.concat(FuzzCommands.DATA_COMMANDS.stream(), """
            SLOWLOG GET 1
            SLOWLOG LEN
            HOTTAGS 0
            CLIENT LIST ID 1 NAME f
            CLIENT KILL ADDR f USER default
            CLIENT SETNAME f
            ACL WHOAMI
            AUTH default f
            HELLO 3 AUTH default f SETNAME f
            COMMAND INFO get
            CONFIG GET *
            TIME
            RESET
            MULTI
            EXEC
            WATCH {b}s
            TOKENMERGE NEW NEW
            SESSION NEW REQID id TXN 3 SET {a}s 1 3 SET {b}s 1
            SESSION NEW FRESH GETREPLY {b}s id
            """.lines()).toList();

    private static final int COMMANDS_PER_CONNECTION = 10;

    @Test
    void mutatedCommandGetsOneReplyOrReachesAStorageNode() {
        FuzzInputs inputs = new FuzzInputs();
        int forwardedCount = 0;
        int iterationCount = FuzzInputs.getIterationCount(3_000);
        for (int iteration = 0; iteration < iterationCount; iteration++) {
            RouterFixture fixture = new RouterFixture();
            RecordingClient client = new RecordingClient(fixture.router);
            for (int index = 0; index < COMMANDS_PER_CONNECTION; index++) {
                String command = String.join(" ", FuzzCommands.createCommand(inputs, COMMANDS));
                String immediateOutput = client.sendCommands(command);
                // A worker thread answers CLIENT LIST and CLIENT KILL.
                fixture.environment.advanceMillis(1);
                // RespValues reads only the null of RESP3.
                byte[] reply = (immediateOutput + client.takeOutput())
                        .replaceAll("[$*]-1\r\n", "_\r\n")
                        .getBytes(ISO_8859_1);
                if (reply.length == 0) {
                    assertThat(fixture.takeRequests()).as(command).isNotEmpty();
                    forwardedCount++;
                    break;
                }
                assertThat(RespValues.skipValue(reply, 0)).as(command).isEqualTo(reply.length);
            }
        }
        assertThat(forwardedCount).isGreaterThan(iterationCount / 10);
    }
}
