package io.shardgate.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class RespRequestParserTest {
    private static final String VALID_STREAM = String.join(
            "",
            "*3\r\n$3\r\nSET\r\n$0\r\n\r\n$4\r\na\r\nb\r\n",
            "*0\r\n*-1\r\n\r\n",
            "set  \"a\\x41\\n\\\" b\" 'c\\'\\n'\r\n",
            "PING\n");

    @Test
    void parsesTheSameRequestsAtEveryFragmentSize() {
        for (int fragmentSize = 1; fragmentSize <= VALID_STREAM.length(); fragmentSize++) {
            assertThat(parseStream(new RespRequestParser(), VALID_STREAM, fragmentSize))
                    .containsExactly("SET||a\r\nb", "set|aA\n\" b|c'\\n", "PING");
        }
    }

    @Test
    void refusesMalformedFrames() {
        for (String stream : List.of(
                "*x\r\n",
                "*\r\n",
                "*1\n",
                "*1111111111111111111",
                "*1\r\n:1\r\n",
                "*1\r\n$-1\r\n",
                "*1\r\n$1\r\nab\r\n",
                "GET \"a\r\n",
                "GET 'a'b\r\n",
                "POST / HTTP/1.1\r\n")) {
            assertThat(parseStream(stream))
                    .as(stream)
                    .singleElement()
                    .asString()
                    .startsWith("fatal ERR Protocol error");
        }
    }

    @Test
    void refusesOversizedFramesFromTheirHeaders() {
        for (String stream : List.of("*2000000\r\n", "*1\r\n$99999999999\r\n", "x".repeat(65_537))) {
            assertThat(parseStream(stream)).singleElement().asString().startsWith("fatal TOOLARGE");
        }
        assertThat(parseStream("*2\r\n$8388609\r\n")).singleElement().asString().startsWith("TOOLARGE value");
    }

    @Test
    void discardsOversizedRequestAndContinues() {
        String value = "$8388608\r\n" + "x".repeat(Limits.MAX_VALUE_BYTES) + "\r\n";
        RespRequestParser parser = new RespRequestParser();
        assertThat(parseStream(parser, "*5\r\n$1\r\na\r\n" + value.repeat(3), 1 << 16))
                .singleElement()
                .asString()
                .startsWith("TOOLARGE request");
        assertThat(parser.getBufferedBytes()).isZero();
        assertThat(parseStream(parser, "$1\r\nb\r\n*1\r\n$4\r\nPING\r\n", 3)).containsExactly("PING");
    }

    @Test
    void canContinueAfterAFatallyOversizedFrame() {
        RespRequestParser parser = new RespRequestParser();
        assertThat(parseStream(parser, "*2000000\r\n", 100))
                .singleElement()
                .asString()
                .startsWith("fatal TOOLARGE");
        assertThat(parseStream(parser, "$1\r\na\r\n".repeat(2_000_000) + "PING\r\n", 1 << 16))
                .containsExactly("PING");
        assertThat(parseStream(parser, "x".repeat(65_537), 1_000))
                .singleElement()
                .asString()
                .startsWith("fatal TOOLARGE");
        assertThat(parseStream(parser, "DEL a\r\nPING\r\n", 3)).containsExactly("PING");
    }

    @Test
    void allocatesOnlyForReceivedBytes() {
        RespRequestParser parser = new RespRequestParser();
        assertThat(parseStream(parser, "*1000000\r\n$8000000\r\nabc", 100)).isEmpty();
        assertThat(parser.getBufferedBytes()).isLessThan(1_000);
    }

    @Test
    @Timeout(120)
    void mutatedStreamsGiveTheSameResultAtAnyFragmentSize() {
        SplittableRandom random = new SplittableRandom(Long.getLong("shardgate.fuzzSeed", 1));
        String alphabet = "*$-\r\n0199\"'\\x \0\377";
        for (int i = 0; i < Integer.getInteger("shardgate.fuzzIterations", 30_000); i++) {
            StringBuilder stream = new StringBuilder(VALID_STREAM);
            for (int editCount = 1 + random.nextInt(6); editCount > 0; editCount--) {
                int index = random.nextInt(stream.length());
                String insertion = String.valueOf(alphabet.charAt(random.nextInt(alphabet.length())));
                stream.replace(index, index + random.nextInt(2), insertion.repeat(random.nextInt(8) == 0 ? 7 : 1));
            }
            RespRequestParser parser = new RespRequestParser();
            assertThat(parseStream(parser, stream.toString(), 1 + random.nextInt(9)))
                    .isEqualTo(parseStream(stream.toString()));
            assertThat(parser.getBufferedBytes()).isLessThan(2_000);
        }
    }

    private static List<String> parseStream(String stream) {
        return parseStream(new RespRequestParser(), stream, stream.length());
    }

    /** Returns each request with its arguments joined by a vertical bar, and each error text. */
    private static List<String> parseStream(RespRequestParser parser, String stream, int fragmentSize) {
        List<String> results = new ArrayList<>();
        ByteBuf input = Unpooled.wrappedBuffer(stream.getBytes(ISO_8859_1));
        while (input.isReadable()) {
            ByteBuf fragment = input.readSlice(Math.min(fragmentSize, input.readableBytes()));
            while (fragment.isReadable()) {
                try {
                    byte[][] request = parser.parseRequest(fragment);
                    if (request != null) {
                        results.add(Arrays.stream(request)
                                .map(argument -> new String(argument, ISO_8859_1))
                                .collect(Collectors.joining("|")));
                    }
                } catch (RespRequestException error) {
                    results.add((error.isFatal() ? "fatal " : "") + error.getMessage());
                    if (error.isFatal()) {
                        return results;
                    }
                }
            }
        }
        return results;
    }
}
