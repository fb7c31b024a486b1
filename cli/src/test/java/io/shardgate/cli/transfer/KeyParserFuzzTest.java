package io.shardgate.cli.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.commands.keyspace.KeyChange;
import io.shardgate.testing.FuzzInputs;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyParserFuzzTest {
    private static final List<String> VALID_LINES = """
            {"key":"a","type":"string","value":"b\\u00e9\\n","deadlineMillis":5}
            {"key":{"base64":"/wA="},"type":"hash","whole":false,"fields":[["a","1"],[{"base64":""},null]]}
            {"key":7,"fields":{"a":1.10,"b":true}}
            {"key":"a","type":"deadline","deadlineMillis":9223372036854775807}
            {"key":"","type":"none"}
            """.lines().toList();

    /** Each character is one byte. The octal ones are valid, overlong, surrogate, too large and truncated UTF-8 sequences. */
    private static final List<String> INSERTIONS =
            List.of(("{ } [ ] , : \" \\ 9 - e . null \\ud800 \\udc00 \\u0000 \0 \t \"key\":\"b\","
                            + " \"fields\":{}, \"whole\":true, \303\251 \360\237\230\200 \300\200 \340\200\200 \355\240\200"
                            + " \364\220\200\200 \303 \377")
                    .split(" ", -1));

    @Test
    void mutatedLineIsRefusedOrKeepsItsBytesThroughAnExport() {
        FuzzInputs inputs = new FuzzInputs();
        int iterationCount = FuzzInputs.getIterationCount(20_000);
        int refusalCount = 0;
        for (int iteration = 0; iteration < iterationCount; iteration++) {
            String text = inputs.mutateText(inputs.chooseElement(VALID_LINES), INSERTIONS);
            byte[] line = text.getBytes(ISO_8859_1);
            KeyChange change;
            try {
                change = KeyParser.parseLine(line, line.length);
            } catch (IllegalArgumentException e) {
                assertThat(e.getMessage()).as(text).isNotBlank();
                refusalCount++;
                continue;
            }
            assertThat(new String(line, UTF_8).getBytes(UTF_8))
                    .as("the UTF-8 of the accepted line %s", text)
                    .isEqualTo(line);
            byte[] exportedLine = KeyJson.formatChange(change).toString().getBytes(UTF_8);
            assertThat(KeyParser.parseLine(exportedLine, exportedLine.length))
                    .as(text)
                    .usingRecursiveComparison()
                    .isEqualTo(change);
        }
        assertThat(refusalCount).isBetween(iterationCount / 10, iterationCount * 9 / 10);
    }
}
