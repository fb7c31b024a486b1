package io.shardgate.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.shardgate.client.Transaction.Comparison;
import io.shardgate.protocol.RespReplyParser;
import org.junit.jupiter.api.Test;

/** The arguments that commands send and the results that they decode, without a connection. */
class CommandValuesTest {
    @Test
    void copiesTheCallersBuffer() {
        byte[] buffer = {1};
        Command<Boolean> write = Commands.setValue("k", buffer);
        buffer[0] = 2;
        assertThat(write.data.arguments()[2]).containsExactly(1);
    }

    @Test
    void onlyTheLongOverloadComparesIntegers() {
        byte[][] arguments = new Transaction()
                .requireField("k", "f", Comparison.NE, 0)
                .requireField("k", "f", Comparison.NE, "0")
                .buildCommand()
                .data
                .arguments();
        assertThat(arguments[5]).asString(ISO_8859_1).isEqualTo("INTNE");
        assertThat(arguments[11]).asString(ISO_8859_1).isEqualTo("NE");
    }

    @Test
    void skipsTheUnreadElementsOfAStep() {
        Command<Long> count = Commands.countFields("k");
        Command<TransactionResult> transaction = new Transaction()
                .addCommand(Commands.createCommand(RespReplyParser::readElementCount, "HVALS", "k"))
                .addCommand(count)
                .buildCommand();
        assertThat(decodeReply(transaction, "*2 :1 *2 *1 $1 7 :1").getResult(count))
                .isEqualTo(1);
    }

    @Test
    void refusesMalformedTextButAcceptsTheReplacementCharacter() {
        assertThatThrownBy(() -> decodeReply(Commands.getValue("k"), "$1 \u00ff"))
                .hasMessageContaining("not UTF-8");
        assertThat(decodeReply(Commands.getValue("k"), "$3 \u00ef\u00bf\u00bd")).contains("\ufffd");
    }

    /** Each character of {@code replyLines} is one byte, and a space separates two lines. */
    private static <T> T decodeReply(Command<T> command, String replyLines) {
        RespReplyParser parser = new RespReplyParser();
        parser.appendBytes(Unpooled.copiedBuffer((replyLines + " ").replace(" ", "\r\n"), ISO_8859_1));
        assertThat(parser.parseNextReply()).isTrue();
        return command.decoder.decodeReply(parser);
    }
}
