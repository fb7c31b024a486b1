package io.shardgate.coordinator.backup;

import io.shardgate.backup.ChainExtension;
import io.shardgate.backup.format.ClusterArchive;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Looks for the new objects of a point. The calls are concurrent, because each written shard takes a round trip. */
final class ExtensionCheck {
    private static final int MAX_CALL_COUNT = 16;

    private final Consumer<NavigableMap<Integer, String>> callback;
    private final Consumer<String> failureCallback;
    private final NavigableMap<Integer, String> problemsByShardId = new TreeMap<>();
    private int runningCallCount;
    private @Nullable String failure;

    private ExtensionCheck(
            int callCount, Consumer<NavigableMap<Integer, String>> callback, Consumer<String> failureCallback) {
        this.runningCallCount = callCount;
        this.callback = callback;
        this.failureCallback = failureCallback;
    }

    /** {@code callback} receives the description of a missing object for each shard that has one. */
    static void startCheck(
            BackupContext context,
            List<ChainExtension> extensions,
            Consumer<NavigableMap<Integer, String>> callback,
            Consumer<String> failureCallback) {
        int callCount = Math.min(MAX_CALL_COUNT, extensions.size());
        if (callCount == 0) {
            callback.accept(new TreeMap<>());
            return;
        }
        ExtensionCheck check = new ExtensionCheck(callCount, callback, failureCallback);
        for (int callIndex = 0; callIndex < callCount; callIndex++) {
            List<ChainExtension> batch = extensions.subList(
                    callIndex * extensions.size() / callCount, (callIndex + 1) * extensions.size() / callCount);
            context.callArchive(
                    archive -> findMissingObjects(archive, batch),
                    problems -> {
                        check.problemsByShardId.putAll(problems);
                        check.handleCallEnd();
                    },
                    reason -> {
                        check.failure = reason;
                        check.handleCallEnd();
                    });
        }
    }

    private static Map<Integer, String> findMissingObjects(ClusterArchive archive, List<ChainExtension> extensions)
            throws IOException {
        Map<Integer, String> problems = new TreeMap<>();
        for (ChainExtension extension : extensions) {
            extension
                    .findMissingObject(archive)
                    .ifPresent(problem -> problems.put(extension.chain().shardId(), problem));
        }
        return problems;
    }

    private void handleCallEnd() {
        runningCallCount--;
        if (runningCallCount > 0) {
            return;
        } else if (failure == null) {
            callback.accept(problemsByShardId);
        } else {
            failureCallback.accept(failure);
        }
    }
}
