package io.shardgate.commands;

import static io.shardgate.commands.InMemoryShard.encodeArguments;
import static io.shardgate.commands.InMemoryShard.formatReply;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestDigestsTest {
    private final InMemoryShard shard = new InMemoryShard();

    @ParameterizedTest
    @CsvSource({
        "HSET k a 1 b 2 c 3 d 4 e 5 f 6 g 7 h 8, HSET k h 8 g 7 f 6 e 5 d 4 c 3 b 2 a 1",
        "HMSET k a 1 b 2, HMSET k b 2 a 1",
        "HDEL k a b c, HDEL k c a b",
        "DEL {p}a {p}b, DEL {p}b {p}a",
        // These two hash tags have one slot.
        "DEL a k68769, DEL k68769 a",
        "TXN 3 DEL a k68769 2 INCR a, TXN 3 DEL k68769 a 2 INCR a",
        "TXN 6 HSET k a 1 b 2 2 HLEN k, TXN 6 HSET k b 2 a 1 2 HLEN k"
    })
    void retryWithAnotherFieldOrderGetsTheStoredReply(String original, String retry) {
        String reply = sendWrite(original);
        assertThat(sendWrite(retry)).isEqualTo(reply).doesNotStartWith("-");
        assertThat(shard.sequence).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({
        "HSET k a 1 b 2, HSET k a 2 b 1",
        "HSET k a 1 a 2, HSET k a 2 a 3",
        "HSET k a 1 b 2, HSET k 1 a 2 b",
        "HSET k a 1 a 2 c 3 d 4 e 5 f 6 g 7 h 8, HSET k a 2 a 1 c 3 d 4 e 5 f 6 g 7 h 8",
        "HSET k a 1 a 2, HSET k a 2 a 1",
        "TXN 4 HSET k a 1 4 HSET k a 2, TXN 4 HSET k a 2 4 HSET k a 1"
    })
    void commandWithAnotherEffectIsRefused(String original, String other) {
        sendWrite(original);
        assertThat(sendWrite(other)).startsWith("-REQIDREUSED ");
    }

    @ParameterizedTest
    @CsvSource({"MISSING, false", "EXISTS, true"})
    void refusalTellsWhetherTheFirstCommandHasFailed(String operator, boolean hasFailed) {
        sendWrite("TXN 4 REQUIRE k a " + operator + " 4 HSET k a 1");

        assertThat(sendWrite("TXN 4 HSET k a 2"))
                .startsWith("-REQIDREUSED ")
                .matches(reply -> reply.endsWith("nothing was applied with this ID") == hasFailed);
    }

    /** Commit 9a8acca computed each digest, for the first command that has it. */
    @ParameterizedTest
    @CsvSource({
        "5472456844668591685, INCR k",
        "-800240932232307472, HSET k sword 1 shield 2 helmet 3",
        "-800240932232307472, HSET k helmet 3 sword 1 shield 2",
        "2707742366919716079, HSET k f 1 e 2 d 3 c 4 b 5 a 6",
        "2707742366919716079, HSET k c 4 a 6 f 1 e 2 b 5 d 3",
        "-7382159877282382978, HSET k j 0 i 1 h 2 g 3 f 4 e 5 d 6 c 7 b 8 a 9",
        "281488039129478942, TXN 5 REQUIRE k n NE 0 6 HSET k b 1 a 2 4 HDEL k y x",
        "281488039129478942, TXN 5 REQUIRE k n INTNE 0 6 HSET k a 2 b 1 4 HDEL k x y"
    })
    void recordOfFormat1StillMatches(long digest, String retry) {
        shard.storePermanentRecord("k", "receipt", digest, ":77");
        assertThat(sendWrite(retry)).isEqualTo(":77");
        assertThat(sendWrite("HSET k sword 2 shield 1 helmet 3")).startsWith("-REQIDREUSED ");
    }

    /** The hash tags {@code a} and {@code k68769} have one slot. */
    @ParameterizedTest
    @CsvSource({"true, ERASETAG a, -REQIDEXPIRED", "false, CANCELREQUEST a receipt, -REQIDREUSED"})
    void reorderedDeleteDoesNotRunAfterAnErasureOrCancellation(boolean hasRun, String command, String errorCode) {
        if (hasRun) {
            sendWrite("DEL a k68769");
        }
        assertThat(shard.runLine(command)).startsWith(":");
        shard.runLine("SET k68769 new");

        assertThat(sendWrite("DEL k68769 a")).startsWith(errorCode);
        assertThat(shard.runLine("EXISTS k68769")).isEqualTo(":1");
    }

    @Test
    void storedReplyOfADeleteOutranksACancellationUnderAnotherTag() {
        String reply = sendWrite("DEL a k68769");
        shard.runLine("CANCELREQUEST k68769 receipt");

        assertThat(sendWrite("DEL a k68769")).isEqualTo(reply);
        assertThat(sendWrite("DEL k68769 a")).isEqualTo(reply);
    }

    private String sendWrite(String commandLine) {
        return formatReply(shard.runWrite("receipt".getBytes(US_ASCII), encodeArguments(commandLine.split(" ")))
                .reply());
    }
}
