package io.shardgate.commands;

import static io.shardgate.commands.InMemoryShard.encodeArguments;
import static io.shardgate.commands.InMemoryShard.formatReply;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.protocol.Limits;
import io.shardgate.protocol.command.CommandType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class BadInputTest {
    private final InMemoryShard shard = new InMemoryShard();

    @Test
    void replyStopsAtItsLimitAndTheWriteIsUndone() {
        shard.runCommand("SET", "{p}save", "x".repeat(Limits.MAX_VALUE_BYTES));
        List<String> reads = Collections.nCopies(1_000, "{p}save");
        assertThat(shard.runLine("MGET " + String.join(" ", reads))).isEqualTo("-" + Limits.REPLY_TOO_LARGE_ERROR);
        assertThat(shard.runTxn("SET {p}flag 1", "MGET " + String.join(" ", reads)))
                .startsWith("-TOOLARGE the changes and the reply of a write");
        assertThat(shard.runLine("EXISTS {p}flag")).isEqualTo(":0");
    }

    @Test
    void largeHashExceedsReplyLimitButCanBeScanned() {
        byte[][] arguments = encodeArguments("HSET", "k", "", "x".repeat(Limits.MAX_VALUE_BYTES));
        for (int i = 0; i < 9; i++) {
            arguments[2] = new byte[] {(byte) ('a' + i)};
            shard.runCommand(arguments);
        }
        assertThat(shard.runLine("HGETALL k")).isEqualTo("-" + Limits.REPLY_TOO_LARGE_ERROR);
        assertThat(shard.runRead(encodeArguments("HSCAN", "k", "0")).reply().length)
                .isBetween(Limits.MAX_VALUE_BYTES, Limits.MAX_VALUE_BYTES + 100);
    }

    @Test
    void writeSentAsReadIsRefused() {
        assertThat(formatReply(shard.runRead(encodeArguments("INCR", "k")).reply()))
                .isEqualTo("-ERR INCR was sent as a read, but is a write");
    }

    @Property(tries = 20_000, seed = "1")
    void anyArgumentsGetAReply(@ForAll("generateArguments") List<String> arguments) {
        byte[][] encoded = encodeArguments(arguments.toArray(String[]::new));
        assertThat(shard.runRead(encoded).reply()).endsWith('\r', '\n');
        assertThat(shard.runWrite(encodeArguments("id" + shard.sequence)[0], encoded)
                        .reply())
                .endsWith('\r', '\n');
    }

    @Provide
    Arbitrary<List<String>> generateArguments() {
        Arbitrary<String> words = Arbitraries.of(
                "", "k", "k", "0", "1", "-1", "18446744073709551615", "MATCH", "COUNT", "GE", "EXISTS", "NX", "[");
        Arbitrary<List<String>> commands = Arbitraries.of(CommandType.class)
                .flatMap(type -> words.list().ofMaxSize(5).map(operands -> prependWord(type.name(), operands)));
        Arbitrary<List<String>> transactions = Arbitraries.of("TXN", "SHARDEXEC")
                .flatMap(name -> commands.list()
                        .ofMaxSize(2)
                        .map(steps -> prependWord(
                                name,
                                steps.stream()
                                        .flatMap(step -> prependWord(String.valueOf(step.size()), step).stream())
                                        .toList())));
        return Arbitraries.oneOf(commands, transactions);
    }

    private static List<String> prependWord(String word, List<String> words) {
        List<String> result = new ArrayList<>(words);
        result.addFirst(word);
        return result;
    }
}
