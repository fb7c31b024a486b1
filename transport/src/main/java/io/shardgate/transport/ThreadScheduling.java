package io.shardgate.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shortens the time for which a thread waits for a core. From Linux 6.12 on, a thread that wakes up preempts one with a longer
 * time slice, such as a compiler, collector or compaction thread of any process. A short slice needs no privilege and gives no
 * larger share of the CPU, so it cannot starve those threads. Earlier kernels ignore it.
 */
final class ThreadScheduling {
    private static final Logger LOGGER = LoggerFactory.getLogger(ThreadScheduling.class);

    /** The numbers of sched_setattr, which glibc exports only from version 2.41 on. sched_getattr has the next number. */
    private static final Map<String, Long> SET_ATTRIBUTES_CALLS = Map.of("Linux amd64", 314L, "Linux aarch64", 274L);

    private static final long SLICE_NANOS = 300_000;
    private static final int NICE_INCREMENT = 10;
    private static final int MAX_NICE = 19;

    // The layout of struct sched_attr.
    private static final long ATTRIBUTES_BYTES = 48;
    private static final long FLAGS_OFFSET = 8;
    private static final long NICE_OFFSET = 16;
    private static final long RUNTIME_OFFSET = 24;

    /** Without this flag, each thread that the caller starts would inherit its slice. */
    private static final long SCHED_FLAG_RESET_ON_FORK = 1;

    private ThreadScheduling() {}

    /** Gives the calling thread a short time slice, and keeps its policy and nice value. A refusal only costs latency. */
    static void requestShortSlice() {
        changeAttributes(attributes -> {
            attributes.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
            attributes.set(JAVA_LONG, RUNTIME_OFFSET, SLICE_NANOS);
        });
    }

    /** Gives the calling thread a tenth of the usual share of a contended core, so that eight such threads weigh less than an event loop. */
    static void lowerPriority() {
        changeAttributes(attributes -> attributes.set(
                JAVA_INT, NICE_OFFSET, Math.min(attributes.get(JAVA_INT, NICE_OFFSET) + NICE_INCREMENT, MAX_NICE)));
    }

    @SuppressWarnings("restricted")
    private static void changeAttributes(Consumer<MemorySegment> change) {
        Long setCall = SET_ATTRIBUTES_CALLS.get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));
        if (setCall == null) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            Linker linker = Linker.nativeLinker();
            MethodHandle systemCall = linker.downcallHandle(
                    linker.defaultLookup().findOrThrow("syscall"),
                    FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
                    Linker.Option.firstVariadicArg(1));
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            long result = (long) systemCall.invokeExact(setCall + 1, 0L, attributes, ATTRIBUTES_BYTES, 0L);
            if (result == 0) {
                change.accept(attributes);
                result = (long) systemCall.invokeExact(setCall.longValue(), 0L, attributes, 0L, 0L);
            }
            LOGGER.debug("Changed the scheduling attributes with result={}", result);
        } catch (Throwable e) {
            LOGGER.warn("Cannot change the scheduling attributes", e);
        }
    }
}
