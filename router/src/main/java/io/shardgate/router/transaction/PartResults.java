package io.shardgate.router.transaction;

import io.shardgate.protocol.RespValues;
import io.shardgate.router.dispatch.CallResult;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/** Waits for requests that run in parallel. */
final class PartResults {
    private PartResults() {}

    /** Calls {@code sender} with the receiver and the index of each of {@code requestCount} results, and passes all of them to {@code callback}. */
    static void collectResults(
            int requestCount, ObjIntConsumer<Consumer<CallResult>> sender, Consumer<List<CallResult>> callback) {
        CallResult[] results = new CallResult[requestCount];
        int[] resultCount = {0};
        for (int index = 0; index < requestCount; index++) {
            int resultIndex = index;
            sender.accept(
                    result -> {
                        results[resultIndex] = result;
                        if (++resultCount[0] == requestCount) {
                            callback.accept(List.of(results));
                        }
                    },
                    index);
        }
    }

    static boolean hasInteger(CallResult result, int expected) {
        return !result.isError() && RespValues.readInteger(result.reply(), 0) == expected;
    }
}
