package io.shardgate.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;

/**
 * Allocates memory in Linux's transparent huge pages. With pages of 4 KiB, nearly every access to a cache of gigabytes misses the
 * TLB, which in a virtual machine costs more than the access itself.
 */
@SuppressWarnings("restricted")
final class HugePages {
    private static final int HUGE_PAGE_BYTES = 2 << 20;
    private static final int PAGE_BYTES = 4 << 10;
    private static final int PROT_READ_WRITE = 0x3;
    private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
    private static final int MADV_HUGEPAGE = 14;
    private static final long MAP_FAILED = -1;

    private static final MethodHandle MMAP = linkFunction(
            "mmap", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    private static final MethodHandle MADVISE =
            linkFunction("madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final MethodHandle MUNMAP = linkFunction("munmap", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG));

    private HugePages() {}

    /** The pages are present on return. A kernel without huge pages uses small ones. */
    static ByteBuffer allocateBuffer(int byteCount) {
        if (!System.getProperty("os.name").equals("Linux")) {
            return ByteBuffer.allocateDirect(byteCount);
        }
        // The surplus allows an aligned start. It is never touched, so it takes no memory.
        long mappedBytes = (long) byteCount + HUGE_PAGE_BYTES;
        MemorySegment start =
                (MemorySegment) callFunction(MMAP, 0L, mappedBytes, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS, -1, 0L);
        if (start.address() == MAP_FAILED) {
            throw new OutOfMemoryError("cannot map mappedBytes=" + mappedBytes);
        }
        // Advising the whole mapping lets the kernel merge it with its neighbors, whose number is limited.
        callFunction(MADVISE, start.address(), mappedBytes, MADV_HUGEPAGE);
        MemorySegment memory = start.reinterpret(
                        mappedBytes, Arena.ofAuto(), mapping -> callFunction(MUNMAP, mapping.address(), mappedBytes))
                .asSlice(-start.address() & (HUGE_PAGE_BYTES - 1), byteCount);
        for (int offset = 0; offset < byteCount; offset += PAGE_BYTES) {
            memory.set(JAVA_BYTE, offset, (byte) 0);
        }
        return memory.asByteBuffer();
    }

    private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }

    private static Object callFunction(MethodHandle function, Object... arguments) {
        try {
            return function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call function=" + function, e);
        }
    }
}
