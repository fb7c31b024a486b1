package io.shardgate.bench.wide;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Commands that are sent at once and timed together, with the check of their replies.
 *
 * @param isRespOnly the Java client has no equivalent
 */
public record Step(String name, List<byte[][]> commands, Predicate<List<@Nullable Object>> check, boolean isRespOnly) {
    private static final int MAX_REPORTED_LENGTH = 200;

    /** Creates a step of one command, which is also its name. */
    public static Step createStep(@Nullable Object expectedReply, Object... arguments) {
        return createCheckedStep(reply -> Objects.equals(reply, expectedReply), arguments);
    }

    static Step createCheckedStep(Predicate<@Nullable Object> check, Object... arguments) {
        return new Step(
                arguments[0].toString(),
                Collections.singletonList(encodeArguments(arguments)),
                replies -> check.test(replies.getFirst()),
                false);
    }

    /** Encodes each argument as text. A list stands for its elements. */
    public static byte[][] encodeArguments(Object... arguments) {
        return Arrays.stream(arguments)
                .flatMap(argument -> (argument instanceof List<?> list ? list : List.of(argument)).stream())
                .map(argument -> argument.toString().getBytes(UTF_8))
                .toArray(byte[][]::new);
    }

    public void checkReplies(List<@Nullable Object> replies) throws IOException {
        if (!check.test(replies)) {
            String text = replies.toString();
            throw new IOException(name + " got unexpected replies="
                    + text.substring(0, Math.min(text.length(), MAX_REPORTED_LENGTH)));
        }
    }
}
