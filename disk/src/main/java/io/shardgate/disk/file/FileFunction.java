package io.shardgate.disk.file;

import java.io.IOException;

/** A task that accesses files, and has a result. */
@FunctionalInterface
public interface FileFunction<T> {
    T callTask() throws IOException;
}
