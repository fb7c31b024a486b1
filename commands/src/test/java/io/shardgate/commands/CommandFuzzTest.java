package io.shardgate.commands;

import static io.shardgate.commands.InMemoryShard.encodeArguments;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.protocol.command.CommandTable;
import io.shardgate.testing.FuzzCommands;
import io.shardgate.testing.FuzzInputs;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommandFuzzTest {
    private static final int COMMANDS_PER_SHARD = 50;

    @Test
    void mutatedCommandGetsOneReplyAndAnErrorChangesNoKey() {
        FuzzInputs inputs = new FuzzInputs();
        InMemoryShard shard = new InMemoryShard();
        int iterationCount = FuzzInputs.getIterationCount(20_000);
        int successCount = 0;
        for (int iteration = 0; iteration < iterationCount; iteration++) {
            if (iteration % COMMANDS_PER_SHARD == 0) {
                shard = new InMemoryShard();
            }
            List<String> command = FuzzCommands.createCommand(inputs, FuzzCommands.DATA_COMMANDS);
            byte[][] arguments = encodeArguments(command.toArray(String[]::new));
            List<String> formerState = readState(shard);

            byte[] reply = isWrite(arguments)
                    ? shard.runWrite(encodeArguments("id" + iteration)[0], arguments)
                            .reply()
                    : shard.runRead(arguments).reply();

            assertThat(RespValues.skipValue(reply, 0)).as("%s", command).isEqualTo(reply.length);
            if (reply[0] == '-') {
                assertThat(readState(shard)).as("%s", command).isEqualTo(formerState);
            } else {
                successCount++;
            }
        }
        assertThat(successCount).isBetween(iterationCount / 10, iterationCount * 9 / 10);
    }

    /** A node must also refuse what a router would not have sent. */
    private static boolean isWrite(byte[][] arguments) {
        try {
            return CommandTable.parseRouterCommand(arguments).isWrite();
        } catch (CommandException e) {
            return true;
        }
    }

    private static List<String> readState(InMemoryShard shard) {
        return List.of("GET {b}s", "PEXPIRETIME {b}s", "HGETALL {b}h", "PEXPIRETIME {b}h", "GET {b}t").stream()
                .map(shard::runLine)
                .toList();
    }
}
