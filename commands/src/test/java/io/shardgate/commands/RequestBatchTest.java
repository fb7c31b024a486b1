package io.shardgate.commands;

import static io.shardgate.commands.InMemoryShard.encodeArguments;
import static io.shardgate.commands.InMemoryShard.formatReply;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.commands.idempotency.RequestBatch;
import io.shardgate.protocol.RequestIds;
import io.shardgate.protocol.command.CommandTable;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.protocol.command.InternalCommands;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RequestBatchTest {
    private final InMemoryShard shard = new InMemoryShard();

    @Test
    void retryOfABatchedWriteGetsItsOwnReply() {
        String batchReply = runBatch(List.of("a", "b", "c"), "INCR k", "HSET k f 1", "INCR k");

        WriteResult last = runWrite("c", "INCR k");
        assertThat(last.isDuplicate()).isTrue();
        assertThat(last.sequence()).isEqualTo(1);
        String error = formatReply(runWrite("b", "HSET k f 1").reply());
        assertThat(batchReply).isEqualTo("*3 :1 " + error + " " + formatReply(last.reply()));
        assertThat(formatReply(runWrite("a", "DEL k").reply())).startsWith("-REQIDREUSED");
        assertThat(shard.runLine("GET k")).isEqualTo("$1 2");
    }

    @Test
    void batchWithAnIdThatIsNotNewChangesNothing() {
        runWrite("used", "INCR k");
        String expiredId = new String(RequestIds.generateUuidV7(1, new SplittableRandom(1)), US_ASCII);
        for (String requestId : List.of("used", "a", expiredId)) {
            assertThat(runBatch(List.of("a", requestId), "INCR k", "INCR k")).startsWith("-UNBATCH");
        }
        assertThat(formatReply(runWrite("a", "INCR k").reply())).isEqualTo(":2");
    }

    @Test
    void batchWithLargeRepliesChangesNothing() {
        shard.runCommand("SET", "{p}large", "x".repeat(RequestBatch.MAX_REPLY_BYTES));
        assertThat(runBatch(List.of("a", "b"), "INCR {p}k", "SET {p}large 1 GET"))
                .startsWith("-UNBATCH");
        assertThat(runWrite("a", "INCR {p}k").isDuplicate()).isFalse();
        assertThat(shard.runLine("GET {p}k")).isEqualTo("$1 1");
    }

    private String runBatch(List<String> requestIds, String... commandLines) {
        List<DataCommand> writes = Stream.of(commandLines)
                .map(line -> CommandTable.parseCommand(encodeArguments(line.split(" "))))
                .toList();
        List<byte[]> ids = List.of(encodeArguments(requestIds.toArray(String[]::new)));
        return shard.runCommand(InternalCommands.createBatch(ids, writes).arguments());
    }

    private WriteResult runWrite(String requestId, String commandLine) {
        return shard.runWrite(requestId.getBytes(US_ASCII), encodeArguments(commandLine.split(" ")));
    }
}
