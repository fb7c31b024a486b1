package io.shardgate.cli.text;

import java.io.IOException;
import java.io.Writer;
import java.util.HexFormat;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** JSON for a terminal. JSON itself escapes only the control characters below U+0020. */
public final class JsonText {
    private static final char DELETE = 0x7F;

    private JsonText() {}

    public static String formatLine(JsonNode json) {
        return escapeControlCharacters(json.toString());
    }

    /** Writes the result of {@link #formatLine} in parts, because it can be six times as long as the largest request. */
    public static void writeLine(Writer output, JsonNode json) throws IOException {
        Writer escapingOutput = new Writer() {
            @Override
            public void write(char[] characters, int offset, int length) throws IOException {
                output.write(escapeControlCharacters(new String(characters, offset, length)));
            }

            @Override
            public void flush() {}

            @Override
            public void close() {}
        };
        try {
            JsonMapper.shared().writeValue(escapingOutput, json);
        } catch (JacksonIOException e) {
            throw e.getCause();
        }
    }

    public static String formatIndented(JsonNode json) {
        return escapeControlCharacters(json.toPrettyString());
    }

    /** In valid JSON, the characters from U+007F on occur only in strings. */
    private static String escapeControlCharacters(String json) {
        StringBuilder escaped = new StringBuilder();
        int copiedLength = 0;
        for (int index = 0; index < json.length(); index++) {
            char character = json.charAt(index);
            if (character >= DELETE && Table.isControlCharacter(character)) {
                escaped.append(json, copiedLength, index)
                        .append("\\u")
                        .append(HexFormat.of().withUpperCase().toHexDigits(character));
                copiedLength = index + 1;
            }
        }
        return copiedLength == 0
                ? json
                : escaped.append(json, copiedLength, json.length()).toString();
    }
}
