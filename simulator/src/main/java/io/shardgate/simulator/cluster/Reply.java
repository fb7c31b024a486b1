package io.shardgate.simulator.cluster;

import io.netty.buffer.Unpooled;
import io.shardgate.protocol.RespReplyParser;
import io.shardgate.simulator.runtime.InvariantViolation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A reply as a client sees it, equal for RESP2 and RESP3. An accessor that does not fit the reply reports a violation.
 *
 * @param text an error, a string or a decimal integer
 * @param elements an array, or the names and values of a map
 */
public record Reply(
        boolean isError, @Nullable String text, @Nullable List<Reply> elements) {
    /** Stands for the reply of a command whose connection closed or timed out. */
    public static final Reply DISCONNECTED = new Reply(true, "DISCONNECTED", null);

    /** Parses one complete reply. */
    public static Reply parseReply(byte[] bytes) {
        RespReplyParser parser = new RespReplyParser();
        parser.appendBytes(Unpooled.wrappedBuffer(bytes));
        if (!parser.parseNextReply()) {
            throw new InvariantViolation("ReplyShape", "a reply of length=" + bytes.length + " is incomplete");
        }
        return convertValue(parser.readValue());
    }

    public static Reply convertValue(@Nullable Object value) {
        return switch (value) {
            case null -> new Reply(false, null, null);
            case RespReplyParser.ErrorReply error -> new Reply(true, error.message(), null);
            case List<?> values -> {
                List<Reply> elements = new ArrayList<>(values.size());
                values.forEach(element -> elements.add(convertValue(element)));
                yield new Reply(false, null, elements);
            }
            default -> new Reply(false, value.toString(), null);
        };
    }

    public boolean isNull() {
        return text == null && elements == null;
    }

    public boolean hasErrorPrefix(String prefix) {
        return isError && getText().startsWith(prefix);
    }

    public String getText() {
        if (text == null) {
            throw new InvariantViolation("ReplyShape", "expected text but got " + this);
        }
        return text;
    }

    public List<Reply> getElements() {
        if (elements == null) {
            throw new InvariantViolation("ReplyShape", "expected an array but got " + this);
        }
        return elements;
    }

    public Reply getElement(int index) {
        return getElements().get(index);
    }

    public Map<String, String> getFields() {
        Map<String, String> fields = HashMap.newHashMap(getElements().size() / 2);
        for (int index = 0; index < getElements().size(); index += 2) {
            if (fields.put(getElement(index).getText(), getElement(index + 1).getText()) != null) {
                throw new InvariantViolation("ReplyShape", "a field occurs twice in " + this);
            }
        }
        return fields;
    }

    @Override
    public String toString() {
        return elements != null ? elements.toString() : (isError ? "-" : "") + text;
    }
}
