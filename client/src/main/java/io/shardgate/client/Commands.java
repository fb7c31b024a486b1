package io.shardgate.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardgate.protocol.RespReplyParser;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Creates typed commands. The keys of one command must share a slot. Text is UTF-8, and a command with a text result fails
 * with {@code BADREPLY} on other bytes.
 */
public final class Commands {
    private Commands() {}

    /** One step of a scan. {@code cursor} continues it, and is {@code "0"} after the last step. */
    public record ScanPage<T>(String cursor, T elements) {}

    /**
     * The reply that a shard has stored for a request ID.
     *
     * @param result null if the write ended in an error
     * @param errorText that error, such as {@code TXNABORT ...}, or null
     */
    public record StoredReply<T extends @Nullable Object>(
            @Nullable T result, @Nullable String errorText) {}

    /** {@code HSET}; the result is the number of new fields. */
    public static Command<Long> setField(String key, String field, String value) {
        return createCommand(RespReplyParser::readInteger, "HSET", key, field, value);
    }

    /** {@code HSET} of a binary value, which is copied. */
    public static Command<Long> setField(String key, String field, byte[] value) {
        return createBinaryCommand(RespReplyParser::readInteger, value, "HSET", key, field);
    }

    /** {@code HSET}; the result is the number of new fields. */
    public static Command<Long> setFields(String key, Map<String, String> fields) {
        List<String> arguments = new ArrayList<>(List.of("HSET", key));
        fields.forEach((field, value) -> arguments.addAll(List.of(field, value)));
        return createCommand(RespReplyParser::readInteger, arguments.toArray(String[]::new));
    }

    /** {@code HSET} of binary values, which are copied; the result is the number of new fields. */
    public static Command<Long> setBinaryFields(String key, Map<String, byte[]> fields) {
        List<byte[]> arguments = new ArrayList<>(List.of(encodeArguments("HSET", key)));
        fields.forEach((field, value) -> arguments.addAll(List.of(encodeText(field), value)));
        return Command.createCommand(arguments.toArray(byte[][]::new), RespReplyParser::readInteger);
    }

    /** {@code HSETNX}; the result is whether the field was set. */
    public static Command<Boolean> setFieldIfMissing(String key, String field, String value) {
        return createCommand(Commands::readBoolean, "HSETNX", key, field, value);
    }

    /** {@code HGET}. */
    public static Command<Optional<String>> getField(String key, String field) {
        return createCommand(Commands::readOptionalString, "HGET", key, field);
    }

    /** {@code HGET} of a binary value. */
    public static Command<Optional<byte[]>> getBinaryField(String key, String field) {
        return createCommand(Commands::readOptionalBytes, "HGET", key, field);
    }

    /** {@code HMGET}. */
    public static Command<List<Optional<String>>> getFields(String key, String... fields) {
        return createCommand(
                reply -> readList(reply, Commands::readOptionalString), concatenateArguments(fields, "HMGET", key));
    }

    /** {@code HGETALL}. */
    public static Command<Map<String, String>> getAllFields(String key) {
        return createCommand(Commands::readTextFields, "HGETALL", key);
    }

    /** {@code HGETALL} of binary values. */
    public static Command<Map<String, byte[]>> getAllBinaryFields(String key) {
        return createCommand(Commands::readBinaryFields, "HGETALL", key);
    }

    /** {@code HDEL}; the result is the number of deleted fields. */
    public static Command<Long> deleteFields(String key, String... fields) {
        return createCommand(RespReplyParser::readInteger, concatenateArguments(fields, "HDEL", key));
    }

    /** {@code HDELIFEQ}; the result is whether the field was deleted. */
    public static Command<Boolean> deleteFieldIfEqual(String key, String field, String value) {
        return createCommand(Commands::readBoolean, "HDELIFEQ", key, field, value);
    }

    /** {@code HINCRBY}; the result is the new value. */
    public static Command<Long> incrementField(String key, String field, long increment) {
        return createCommand(RespReplyParser::readInteger, "HINCRBY", key, field, Long.toString(increment));
    }

    /** {@code HEXISTS}. */
    public static Command<Boolean> hasField(String key, String field) {
        return createCommand(Commands::readBoolean, "HEXISTS", key, field);
    }

    /** {@code HLEN}. */
    public static Command<Long> countFields(String key) {
        return createCommand(RespReplyParser::readInteger, "HLEN", key);
    }

    /** {@code HKEYS}. */
    public static Command<List<String>> listFieldNames(String key) {
        return createCommand(Commands::readStrings, "HKEYS", key);
    }

    /** {@code HVALS}. */
    public static Command<List<String>> listFieldValues(String key) {
        return createCommand(Commands::readStrings, "HVALS", key);
    }

    /** {@code HSCAN}; the first cursor is {@code "0"}. */
    public static Command<ScanPage<Map<String, String>>> scanFields(String key, String cursor, int count) {
        return createCommand(
                reply -> readPage(reply, Commands::readTextFields),
                "HSCAN",
                key,
                cursor,
                "COUNT",
                Integer.toString(count));
    }

    /** {@code HSCAN} of binary values. */
    public static Command<ScanPage<Map<String, byte[]>>> scanBinaryFields(String key, String cursor, int count) {
        return createCommand(
                reply -> readPage(reply, Commands::readBinaryFields),
                "HSCAN",
                key,
                cursor,
                "COUNT",
                Integer.toString(count));
    }

    /** {@code SCAN} with a pattern that fixes the slot, such as <code>{p1}:*</code>. */
    public static Command<ScanPage<List<String>>> scanKeys(String pattern, String cursor) {
        return createCommand(reply -> readPage(reply, Commands::readStrings), "SCAN", cursor, "MATCH", pattern);
    }

    /** {@code GET}. */
    public static Command<Optional<String>> getValue(String key) {
        return createCommand(Commands::readOptionalString, "GET", key);
    }

    /** {@code GET} of a binary value. */
    public static Command<Optional<byte[]>> getBinaryValue(String key) {
        return createCommand(Commands::readOptionalBytes, "GET", key);
    }

    /** {@code MGET}. */
    public static Command<List<Optional<String>>> getValues(String... keys) {
        return createCommand(
                reply -> readList(reply, Commands::readOptionalString), concatenateArguments(keys, "MGET"));
    }

    /** {@code SET}; the result is always true. */
    public static Command<Boolean> setValue(String key, String value) {
        return createCommand(Commands::readPresence, "SET", key, value);
    }

    /** {@code SET} of a binary value, which is copied. */
    public static Command<Boolean> setValue(String key, byte[] value) {
        return createBinaryCommand(Commands::readPresence, value, "SET", key);
    }

    /** {@code SET NX}; the result is whether the value was set. */
    public static Command<Boolean> setValueIfMissing(String key, String value) {
        return createCommand(Commands::readPresence, "SET", key, value, "NX");
    }

    /** {@code INCRBY}; the result is the new value. */
    public static Command<Long> incrementValue(String key, long increment) {
        return createCommand(RespReplyParser::readInteger, "INCRBY", key, Long.toString(increment));
    }

    /** {@code DEL}; the result is the number of deleted keys. */
    public static Command<Long> deleteKeys(String... keys) {
        return createCommand(RespReplyParser::readInteger, concatenateArguments(keys, "DEL"));
    }

    /** {@code EXISTS}. */
    public static Command<Boolean> hasKey(String key) {
        return createCommand(Commands::readBoolean, "EXISTS", key);
    }

    /** {@code TYPE}. */
    public static Command<String> getKeyType(String key) {
        return createCommand(RespReplyParser::readString, "TYPE", key);
    }

    /** {@code KEYVERSION}; the result is 0 for an absent key. */
    public static Command<Long> getKeyVersion(String key) {
        return createCommand(RespReplyParser::readInteger, "KEYVERSION", key);
    }

    /** {@code SET PX}; the result is always true. */
    public static Command<Boolean> setValue(String key, String value, Duration lifetime) {
        return createCommand(Commands::readPresence, "SET", key, value, "PX", formatMillis(lifetime));
    }

    /** {@code SET NX PX}; the result is whether the value was set. */
    public static Command<Boolean> setValueIfMissing(String key, String value, Duration lifetime) {
        return createCommand(Commands::readPresence, "SET", key, value, "NX", "PX", formatMillis(lifetime));
    }

    /** {@code SET IFEQ KEEPTTL}; the result is whether the value was set. */
    public static Command<Boolean> setValueIfEqual(String key, String value, String expectedValue) {
        return createCommand(Commands::readPresence, "SET", key, value, "IFEQ", expectedValue, "KEEPTTL");
    }

    /** {@code SET IFEQ PX}, which renews a lease; the result is whether the value was set. */
    public static Command<Boolean> setValueIfEqual(String key, String value, String expectedValue, Duration lifetime) {
        return createCommand(
                Commands::readPresence, "SET", key, value, "IFEQ", expectedValue, "PX", formatMillis(lifetime));
    }

    /** {@code MSET}; the result is always true. */
    public static Command<Boolean> setValues(Map<String, String> values) {
        return createCommand(Commands::readPresence, concatenateArguments(listPairs(values), "MSET"));
    }

    /** {@code MSETEX PX}; the result is always true. */
    public static Command<Boolean> setValues(Map<String, String> values, Duration lifetime) {
        return createCommand(
                Commands::readBoolean,
                concatenateArguments(
                        listPairs(values, "PX", formatMillis(lifetime)), "MSETEX", Integer.toString(values.size())));
    }

    /** {@code MSETNX}; the result is whether all values were set, and otherwise none was. */
    public static Command<Boolean> setValuesIfMissing(Map<String, String> values) {
        return createCommand(Commands::readBoolean, concatenateArguments(listPairs(values), "MSETNX"));
    }

    /** {@code GETSET}; the result is the previous value. */
    public static Command<Optional<String>> getAndSetValue(String key, String value) {
        return createCommand(Commands::readOptionalString, "GETSET", key, value);
    }

    /** {@code GETDEL}. */
    public static Command<Optional<String>> getAndDeleteValue(String key) {
        return createCommand(Commands::readOptionalString, "GETDEL", key);
    }

    /** {@code GETEX PX}. */
    public static Command<Optional<String>> getAndExpireValue(String key, Duration lifetime) {
        return createCommand(Commands::readOptionalString, "GETEX", key, "PX", formatMillis(lifetime));
    }

    /** {@code DELIFEQ}; the result is whether the key was deleted. */
    public static Command<Boolean> deleteKeyIfEqual(String key, String value) {
        return createCommand(Commands::readBoolean, "DELIFEQ", key, value);
    }

    /** {@code STRLEN}, in bytes. */
    public static Command<Long> getValueLength(String key) {
        return createCommand(RespReplyParser::readInteger, "STRLEN", key);
    }

    /** {@code INCRBYFLOAT}; the result is the new value. */
    public static Command<Double> incrementFloatValue(String key, double increment) {
        return createCommand(Commands::readDouble, "INCRBYFLOAT", key, Double.toString(increment));
    }

    /** {@code HSTRLEN}, in bytes. */
    public static Command<Long> getFieldLength(String key, String field) {
        return createCommand(RespReplyParser::readInteger, "HSTRLEN", key, field);
    }

    /** {@code HGETDEL}. */
    public static Command<List<Optional<String>>> getAndDeleteFields(String key, String... fields) {
        return createCommand(
                reply -> readList(reply, Commands::readOptionalString),
                concatenateArguments(fields, "HGETDEL", key, "FIELDS", Integer.toString(fields.length)));
    }

    /** {@code HRANDFIELD}. A negative {@code count} allows repetitions. */
    public static Command<List<String>> sampleFieldNames(String key, int count) {
        return createCommand(Commands::readStrings, "HRANDFIELD", key, Integer.toString(count));
    }

    /** {@code HINCRBYFLOAT}; the result is the new value. */
    public static Command<Double> incrementFloatField(String key, String field, double increment) {
        return createCommand(Commands::readDouble, "HINCRBYFLOAT", key, field, Double.toString(increment));
    }

    /** {@code PEXPIRE}; the result is whether the key existed. */
    public static Command<Boolean> expireKey(String key, Duration lifetime) {
        return createCommand(Commands::readBoolean, "PEXPIRE", key, formatMillis(lifetime));
    }

    /** {@code PEXPIREAT}; the result is whether the key existed. */
    public static Command<Boolean> expireKeyAt(String key, Instant deadline) {
        return createCommand(Commands::readBoolean, "PEXPIREAT", key, Long.toString(deadline.toEpochMilli()));
    }

    /** {@code PERSIST}; the result is whether the key had a deadline. */
    public static Command<Boolean> persistKey(String key) {
        return createCommand(Commands::readBoolean, "PERSIST", key);
    }

    /** {@code PTTL}; the result is empty if the key is absent or has no deadline. */
    public static Command<Optional<Duration>> getRemainingTime(String key) {
        return createCommand(reply -> readMillis(reply).map(Duration::ofMillis), "PTTL", key);
    }

    /** {@code PEXPIRETIME}; the result is empty if the key is absent or has no deadline. */
    public static Command<Optional<Instant>> getDeadline(String key) {
        return createCommand(reply -> readMillis(reply).map(Instant::ofEpochMilli), "PEXPIRETIME", key);
    }

    /** {@code MEMORY USAGE}; the result is 0 for an absent key. */
    public static Command<Long> getKeyBytes(String key) {
        return createCommand(
                reply -> reply.readValue() instanceof Long byteCount ? byteCount : 0L, "MEMORY", "USAGE", key);
    }

    /** {@code ERASETAG} of a hash tag without its braces; the result is the number of deleted keys. */
    public static Command<Long> eraseTag(String hashTag) {
        return createCommand(RespReplyParser::readInteger, "ERASETAG", hashTag);
    }

    /** {@code CANCELREQUEST}; the result is true if no write has run with {@code requestId}, and then none ever will. */
    public static Command<Boolean> cancelRequest(String key, String requestId) {
        return createCommand(Commands::readBoolean, "CANCELREQUEST", key, requestId);
    }

    /** {@code GETREPLY}, as a fresh read. The result is empty if the hash tag of {@code key} has no reply for {@code requestId}. */
    public static <T extends @Nullable Object> Command<Optional<StoredReply<T>>> getStoredReply(
            String key, String requestId, ReplyDecoder<T> decoder) {
        return createReplyRead(encodeText(key), requestId, decoder);
    }

    /** {@code GETREPLY} with the first key and the decoder of {@code write}, which is not sent. */
    public static <T extends @Nullable Object> Command<Optional<StoredReply<T>>> getStoredReply(
            Command<T> write, String requestId) {
        if (!write.data.needsRequestId()) {
            throw new IllegalArgumentException("write=" + write.data.type() + " stores no reply");
        }
        return createReplyRead(Objects.requireNonNull(write.data.findFirstKey()), requestId, write.decoder);
    }

    /** Creates any command from text arguments, starting with its name. */
    public static <T extends @Nullable Object> Command<T> createCommand(ReplyDecoder<T> decoder, String... arguments) {
        return Command.wrapArguments(encodeArguments(arguments), decoder);
    }

    static byte[][] encodeArguments(String... arguments) {
        byte[][] encoded = new byte[arguments.length][];
        for (int index = 0; index < arguments.length; index++) {
            encoded[index] = encodeText(arguments[index]);
        }
        return encoded;
    }

    /** Refuses an unpaired surrogate, which would become a question mark and make different keys or IDs equal. */
    static byte[] encodeText(String text) {
        for (int index = 0; index < text.length(); index += Character.charCount(text.codePointAt(index))) {
            int codePoint = text.codePointAt(index);
            if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
                throw new IllegalArgumentException(
                        "text has an unpaired surrogate at index=" + index + ", which UTF-8 cannot encode");
            }
        }
        return text.getBytes(UTF_8);
    }

    private static <T extends @Nullable Object> Command<Optional<StoredReply<T>>> createReplyRead(
            byte[] key, String requestId, ReplyDecoder<T> decoder) {
        byte[][] arguments = {encodeText("GETREPLY"), key, encodeText(requestId)};
        return Command.wrapArguments(arguments, reply -> readStoredReply(reply, decoder))
                .withFreshRead();
    }

    private static <T extends @Nullable Object> Optional<StoredReply<T>> readStoredReply(
            RespReplyParser reply, ReplyDecoder<T> decoder) {
        if (reply.isNull()) {
            reply.skipValue();
            return Optional.empty();
        }
        reply.readElementCount();
        return Optional.of(
                reply.isError()
                        ? new StoredReply<>(null, reply.readError())
                        : new StoredReply<>(decoder.decodeReply(reply), null));
    }

    private static <T> Command<T> createBinaryCommand(ReplyDecoder<T> decoder, byte[] lastArgument, String... prefix) {
        byte[][] arguments = encodeArguments(concatenateArguments(new String[] {""}, prefix));
        arguments[prefix.length] = lastArgument.clone();
        return Command.wrapArguments(arguments, decoder);
    }

    private static String[] concatenateArguments(String[] suffix, String... prefix) {
        List<String> arguments = new ArrayList<>(List.of(prefix));
        arguments.addAll(List.of(suffix));
        return arguments.toArray(String[]::new);
    }

    /** Sorts by key, so that a repetition in another process has the same arguments and the same scope of its request ID. */
    private static String[] listPairs(Map<String, String> values, String... options) {
        List<String> arguments = new ArrayList<>();
        new TreeMap<>(values).forEach((key, value) -> arguments.addAll(List.of(key, value)));
        return concatenateArguments(options, arguments.toArray(String[]::new));
    }

    private static String formatMillis(Duration duration) {
        return Long.toString(duration.toMillis());
    }

    private static Optional<Long> readMillis(RespReplyParser reply) {
        return Optional.of(reply.readInteger()).filter(millis -> millis >= 0);
    }

    private static double readDouble(RespReplyParser reply) {
        return Double.parseDouble(reply.readString());
    }

    private static boolean readBoolean(RespReplyParser reply) {
        return reply.readInteger() != 0;
    }

    private static boolean readPresence(RespReplyParser reply) {
        return reply.readBytes() != null;
    }

    private static Optional<byte[]> readOptionalBytes(RespReplyParser reply) {
        return Optional.ofNullable(reply.readBytes());
    }

    private static Optional<String> readOptionalString(RespReplyParser reply) {
        if (reply.isNull()) {
            reply.skipValue();
            return Optional.empty();
        }
        return Optional.of(reply.readString());
    }

    private static List<String> readStrings(RespReplyParser reply) {
        return readList(reply, RespReplyParser::readString);
    }

    private static <T> List<T> readList(RespReplyParser reply, ReplyDecoder<T> elementDecoder) {
        int elementCount = reply.readElementCount();
        List<T> elements = new ArrayList<>(elementCount);
        while (elements.size() < elementCount) {
            elements.add(elementDecoder.decodeReply(reply));
        }
        return elements;
    }

    private static Map<String, String> readTextFields(RespReplyParser reply) {
        return readFields(reply, RespReplyParser::readString);
    }

    private static Map<String, byte[]> readBinaryFields(RespReplyParser reply) {
        return readFields(reply, value -> readOptionalBytes(value).orElseThrow());
    }

    private static <T> Map<String, T> readFields(RespReplyParser reply, ReplyDecoder<T> valueDecoder) {
        Map<String, T> fields = new LinkedHashMap<>();
        for (int pairCount = reply.readElementCount() / 2; pairCount > 0; pairCount--) {
            fields.put(reply.readString(), valueDecoder.decodeReply(reply));
        }
        return fields;
    }

    private static <T> ScanPage<T> readPage(RespReplyParser reply, ReplyDecoder<T> elementsDecoder) {
        reply.readElementCount();
        return new ScanPage<>(reply.readString(), elementsDecoder.decodeReply(reply));
    }
}
