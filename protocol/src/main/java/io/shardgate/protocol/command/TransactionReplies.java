package io.shardgate.protocol.command;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.RespWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Combines the replies of a transaction's parts into the reply that its steps would get in one slot. */
public final class TransactionReplies {
    private static final byte[] SUCCESS_PREFIX = "*2\r\n:1\r\n".getBytes(US_ASCII);
    private static final byte[] GUARD_FAILURE_PREFIX = "*2\r\n:0\r\n".getBytes(US_ASCII);
    private static final String STEP_ERROR_PREFIX = "-TXNABORT ";

    private TransactionReplies() {}

    public static boolean isSuccess(byte[] reply) {
        return RespValues.hasPrefix(reply, SUCCESS_PREFIX);
    }

    /** Returns whether a guard or a step has failed, so that the transaction has changed nothing. */
    public static boolean isFailure(byte[] reply) {
        return RespValues.hasPrefix(reply, GUARD_FAILURE_PREFIX)
                || RespValues.hasPrefix(reply, STEP_ERROR_PREFIX.getBytes(US_ASCII));
    }

    /** {@code partIndexes} has, for each step, the index of its part in {@code replies}. The lowest failed step decides a failure. */
    public static byte[] mergeReplies(byte[] partIndexes, List<byte[]> replies) {
        int[] nextStepIndexes = new int[replies.size()];
        for (int stepIndex = 0; stepIndex < partIndexes.length; stepIndex++) {
            byte[] reply = replies.get(partIndexes[stepIndex]);
            if (!isSuccess(reply) && getFailedStepIndex(reply) == nextStepIndexes[partIndexes[stepIndex]]++) {
                return replaceStepIndex(reply, stepIndex);
            }
        }
        List<byte[]> arrays = new ArrayList<>();
        for (byte[] reply : replies) {
            arrays.add(Arrays.copyOfRange(reply, SUCCESS_PREFIX.length, reply.length));
        }
        byte[] results = RespValues.interleaveArrays(arrays, stepIndex -> partIndexes[stepIndex]);
        return new RespWriter(SUCCESS_PREFIX.length + results.length)
                .writeEncoded(SUCCESS_PREFIX)
                .writeEncoded(results)
                .takeBytes();
    }

    /** An error without a step, such as {@code TOOLARGE}, counts as one of the part's first step. */
    private static long getFailedStepIndex(byte[] failure) {
        if (failure[0] != '-') {
            return RespValues.readInteger(failure, SUCCESS_PREFIX.length);
        }
        String[] words = splitStepError(failure);
        return words.length == 0 ? 0 : Long.parseLong(words[1]);
    }

    private static byte[] replaceStepIndex(byte[] failure, int stepIndex) {
        if (failure[0] != '-') {
            return new RespWriter()
                    .writeArrayHeader(2)
                    .writeInteger(0)
                    .writeInteger(stepIndex)
                    .takeBytes();
        }
        String[] words = splitStepError(failure);
        return words.length == 0 ? failure : (STEP_ERROR_PREFIX + stepIndex + " " + words[2]).getBytes(ISO_8859_1);
    }

    /** Returns the code, the step index and the rest of a {@code TXNABORT} error, and nothing for another error. */
    private static String[] splitStepError(byte[] error) {
        String text = new String(error, ISO_8859_1);
        return text.startsWith(STEP_ERROR_PREFIX) ? text.split(" ", 3) : new String[0];
    }
}
