package io.shardgate.backup.store;

import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.WorkerLane;
import java.io.IOException;
import java.util.function.Consumer;

/** A blocking use of an archive. Its failure is a result, and never stops the state machine. */
public interface ArchiveCall<T> {
    T callArchive() throws IOException;

    /** Runs {@code call} on a worker thread, and then one of the callbacks on the state machine's thread. */
    static <T> void startCall(
            Environment environment, ArchiveCall<T> call, Consumer<T> callback, Consumer<String> failureCallback) {
        environment.<Runnable>runBlocking(
                WorkerLane.ARCHIVE,
                () -> {
                    try {
                        T result = call.callArchive();
                        return () -> callback.accept(result);
                    } catch (IOException e) {
                        return () -> failureCallback.accept(String.valueOf(e.getMessage()));
                    }
                },
                Runnable::run);
    }
}
