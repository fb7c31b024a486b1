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
import java.util.BitSet;

/** Reads and sets the cores on which a thread may run. Thread IDs are those of Linux, and 0 is the calling thread. */
final class ThreadAffinity {
    /** Enough for 8,192 cores, the maximum of Linux. */
    private static final long MASK_BYTES = 1024;

    private static final MethodHandle GET_AFFINITY = linkFunction("sched_getaffinity");
    private static final MethodHandle SET_AFFINITY = linkFunction("sched_setaffinity");

    private ThreadAffinity() {}

    /** Returns an empty set if the system refuses the call. */
    static BitSet getAffinity(long threadId) {
        return callFunction(GET_AFFINITY, threadId, new BitSet());
    }

    /** Has no effect if the thread has exited or the system refuses the call, which only costs latency. */
    static void setAffinity(long threadId, BitSet cores) {
        callFunction(SET_AFFINITY, threadId, cores);
    }

    private static BitSet callFunction(MethodHandle function, long threadId, BitSet cores) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask =
                    arena.allocate(MASK_BYTES, Long.BYTES).copyFrom(MemorySegment.ofArray(cores.toByteArray()));
            int result = (int) function.invokeExact((int) threadId, MASK_BYTES, mask);
            return result == 0 ? BitSet.valueOf(mask.toArray(JAVA_BYTE)) : new BitSet();
        } catch (Throwable e) {
            throw new IllegalStateException("the affinity call for threadId=" + threadId + " failed", e);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkFunction(String name) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS));
    }
}
