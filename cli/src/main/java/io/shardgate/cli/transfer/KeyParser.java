package io.shardgate.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.shardgate.commands.keyspace.KeyChange;
import io.shardgate.commands.keyspace.KeyHead;
import io.shardgate.core.row.Field;
import io.shardgate.protocol.Slots;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;

/** Parses one line. It refuses whatever it would have to ignore or guess, so that no data is lost silently. */
final class KeyParser {
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(LineReader.MAX_LINE_BYTES)
                    .build())
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    private final JsonParser parser;
    private byte @Nullable [] key;
    private @Nullable String type;
    private byte @Nullable [] value;
    private @Nullable List<Field> fields;
    private boolean isWhole = true;
    private long deadlineMillis = KeyHead.NO_DEADLINE;

    private KeyParser(JsonParser parser) {
        this.parser = parser;
    }

    /** Returns null for a blank line. Throws an IllegalArgumentException with the reason for an invalid one. */
    static @Nullable KeyChange parseLine(byte[] line, int length) {
        try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), line, 0, length)) {
            if (parser.nextToken() == null) {
                return null;
            }
            KeyChange change = new KeyParser(parser).parseObject();
            checkInput(parser.nextToken() == null, "expected one JSON object, found a second value");
            return change;
        } catch (JacksonException e) {
            throw new IllegalArgumentException("invalid JSON: " + e.getOriginalMessage(), e);
        }
    }

    private KeyChange parseObject() {
        checkInput(parser.hasToken(JsonToken.START_OBJECT), "expected a JSON object");
        for (String name; (name = parser.nextName()) != null; ) {
            if (parser.nextToken() != JsonToken.VALUE_NULL) {
                parseProperty(name);
            }
        }
        if (key == null) {
            throw new IllegalArgumentException("property \"key\" is missing");
        }
        String actualType = requireNonNullElse(type, fields == null ? "string" : "hash");
        checkInput(
                value == null || actualType.equals("string"),
                "property \"value\" needs type=string; a hash has \"fields\"");
        checkInput(
                (fields == null && isWhole) || actualType.equals("hash"),
                "properties \"fields\" and \"whole\" need type=hash");
        return switch (actualType) {
            case "string" -> new KeyChange.StringValue(key, requireProperty(value, "value"), deadlineMillis);
            case "hash" -> new KeyChange.HashFields(key, isWhole, requireProperty(fields, "fields"), deadlineMillis);
            case "deadline" -> new KeyChange.Deadline(key, deadlineMillis);
            case "none" -> new KeyChange.Deletion(key);
            default ->
                throw new IllegalArgumentException("type=" + actualType + " cannot be stored, expected string or hash");
        };
    }

    private void parseProperty(String name) {
        switch (name) {
            case "key" -> key = parseBytes("property \"key\"");
            case "type" -> type = new String(parseBytes("property \"type\""), UTF_8);
            case "value" -> value = parseBytes("property \"value\"");
            case "fields" -> fields = parseFields();
            case "whole" -> {
                checkInput(parser.currentToken().isBoolean(), "property \"whole\" must be true or false");
                isWhole = parser.getBooleanValue();
            }
            case "deadlineMillis" -> {
                checkInput(
                        parser.hasToken(JsonToken.VALUE_NUMBER_INT) && parser.getLongValue() > 0,
                        "property \"deadlineMillis\" must be a positive integer");
                deadlineMillis = parser.getLongValue();
            }
            default ->
                throw new IllegalArgumentException("unknown property \"" + name
                        + "\", expected key, type, value, fields, whole or deadlineMillis");
        }
    }

    private List<Field> parseFields() {
        List<Field> result = new ArrayList<>();
        if (parser.hasToken(JsonToken.START_OBJECT)) {
            for (String name; (name = parser.nextName()) != null; ) {
                result.add(parseFieldValue(encodeText(name)));
            }
            return result;
        }
        String syntax = "property \"fields\" must be an object, or an array of [name, value] pairs";
        checkInput(parser.hasToken(JsonToken.START_ARRAY), syntax);
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            checkInput(parser.hasToken(JsonToken.START_ARRAY), syntax);
            parser.nextToken();
            result.add(parseFieldValue(parseBytes("a field's name")));
            checkInput(parser.nextToken() == JsonToken.END_ARRAY, syntax);
        }
        return result;
    }

    private Field parseFieldValue(byte[] name) {
        return parser.nextToken() == JsonToken.VALUE_NULL
                ? Field.createDeletion(name)
                : Field.createValue(name, parseBytes("a field's value"));
    }

    /** A number or a boolean keeps its text. */
    private byte[] parseBytes(String subject) {
        if (parser.currentToken().isScalarValue() && !parser.hasToken(JsonToken.VALUE_NULL)) {
            return encodeText(parser.getString());
        }
        if (parser.hasToken(JsonToken.START_OBJECT)
                && "base64".equals(parser.nextName())
                && parser.nextToken() == JsonToken.VALUE_STRING) {
            byte[] bytes = Base64.getDecoder().decode(parser.getString());
            if (parser.nextToken() == JsonToken.END_OBJECT) {
                return bytes;
            }
        }
        throw new IllegalArgumentException(subject + " must be a string, a number or {\"base64\": \"...\"}");
    }

    private static byte[] encodeText(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        // The encoder replaces an unpaired surrogate by this character.
        checkInput(
                Slots.findByte(bytes, '?', 0) >= bytes.length || new String(bytes, UTF_8).equals(text),
                "a string has an unpaired surrogate; write such bytes as {\"base64\": \"...\"}");
        return bytes;
    }

    private static <T> T requireProperty(@Nullable T property, String name) {
        if (property == null) {
            throw new IllegalArgumentException("property \"" + name + "\" is missing");
        }
        return property;
    }

    private static void checkInput(boolean condition, String reason) {
        if (!condition) {
            throw new IllegalArgumentException(reason);
        }
    }
}
