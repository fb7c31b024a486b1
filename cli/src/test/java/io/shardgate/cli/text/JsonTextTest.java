package io.shardgate.cli.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class JsonTextTest {
    @ParameterizedTest
    @ValueSource(ints = {0x1B, 0x7F, 0x9B, 0x202E, 0x2066})
    void controlCharacterNeverReachesTheTerminal(int codePoint) throws IOException {
        String character = Character.toString(codePoint);
        JsonNode json = Output.createObject().put("key" + character, "Zoë\\" + character + "2J");

        StringWriter line = new StringWriter();
        JsonText.writeLine(line, json);

        for (String text : new String[] {line.toString(), JsonText.formatLine(json), JsonText.formatIndented(json)}) {
            assertThat(text).doesNotContain(character).contains("Zoë");
            assertThat(JsonMapper.shared().readTree(text)).isEqualTo(json);
        }
        assertThat(Table.escapeControlCharacters("Zoë" + character)).isEqualTo("Zoë?");
    }
}
