package io.shardgate.cli.text;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class JsonTextTest {
    @ParameterizedTest
    @ValueSource(ints = {0x1B, 0x7F, 0x9B, 0x202E, 0x2066})
    void controlCharacterNeverReachesTheTerminal(int codePoint) {
        String character = Character.toString(codePoint);
        JsonNode json = Output.createObject().put("key" + character, "Zoë\\" + character + "2J");

        for (String text : new String[] {JsonText.formatLine(json), JsonText.formatIndented(json)}) {
            assertThat(text).doesNotContain(character).contains("Zoë");
            assertThat(JsonMapper.shared().readTree(text)).isEqualTo(json);
        }
        assertThat(Table.escapeControlCharacters("Zoë" + character)).isEqualTo("Zoë?");
    }
}
