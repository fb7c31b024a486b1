package io.shardgate.disk.file;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Calls posix_fallocate, which the JDK lacks. Writing zeros instead would delay the syncs of the log. */
public final class FileAllocator {
    private static final int O_RDWR = 2;
    private static final MethodHandle OPEN = linkFunction("open", ADDRESS, JAVA_INT);
    private static final MethodHandle FALLOCATE = linkFunction("posix_fallocate", JAVA_INT, JAVA_LONG, JAVA_LONG);
    private static final MethodHandle CLOSE = linkFunction("close", JAVA_INT);

    private FileAllocator() {}

    /** Extends the existing file {@code path} to {@code sizeBytes} of allocated blocks. Returns whether that succeeded. */
    public static boolean allocateBlocks(Path path, long sizeBytes) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), O_RDWR);
            if (descriptor < 0) {
                return false;
            }
            int errorNumber = (int) FALLOCATE.invokeExact(descriptor, 0L, sizeBytes);
            return (int) CLOSE.invokeExact(descriptor) == 0 && errorNumber == 0;
        } catch (Throwable e) {
            throw new IOException("cannot allocate sizeBytes=" + sizeBytes + " for path=" + path, e);
        }
    }

    @SuppressWarnings("restricted")
    static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
    }
}
