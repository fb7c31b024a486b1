package io.shardgate.disk.file;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;

/** Calls memfd_create, which the JDK lacks. Such a file needs no space on a volume, and no mount option applies to it. */
public final class MemoryFiles {
    private static final int MFD_CLOEXEC = 1;

    private MemoryFiles() {}

    /** Returns the path of an empty file that exists only in this process. {@code name} appears in its memory map. */
    public static Path createFile(String name) throws IOException {
        int descriptor;
        try (Arena arena = Arena.ofConfined()) {
            descriptor = (int) FileAllocator.linkFunction("memfd_create", ADDRESS, JAVA_INT)
                    .invokeExact(arena.allocateFrom(name), MFD_CLOEXEC);
        } catch (Throwable e) {
            throw new IOException("cannot call memfd_create for name=" + name, e);
        }
        if (descriptor < 0) {
            throw new IOException("memfd_create failed for name=" + name);
        }
        return Path.of("/proc/self/fd/" + descriptor);
    }
}
