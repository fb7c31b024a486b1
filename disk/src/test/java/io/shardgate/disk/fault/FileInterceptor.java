package io.shardgate.disk.fault;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.shardgate.disk.file.DirectIo;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.SymbolLookup;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Controls src/test/c/file_interceptor.c, which the build preloads. One instance may be open at a time. */
public final class FileInterceptor implements AutoCloseable {
    public static final int EPERM = 1;
    public static final int EIO = 5;
    public static final int EACCES = 13;
    public static final int EMFILE = 24;
    public static final int ENOSPC = 28;

    public enum CallKind {
        OPEN,
        STAT,
        LIST,
        BUFFERED_READ,
        DIRECT_READ,
        WRITE,
        TRUNCATE,
        SYNC,
        MKDIR,
        RENAME,
        LINK,
        UNLINK
    }

    /** A successful change, or any sync. The C file describes {@code argument} and {@code data}. */
    record Event(CallKind kind, boolean isSuccessful, long inode, long argument, String path, byte[] data) {}

    private final Arena arena = Arena.ofAuto();
    private final Path root;
    private final SymbolLookup library;

    /** Intercepts the calls below {@code root}. Skips the test if the library or O_DIRECT is not available. */
    @SuppressWarnings("restricted")
    public FileInterceptor(Path root) throws IOException {
        this.root = root;
        String libraryPath = System.getenv().getOrDefault("LD_PRELOAD", "");
        boolean isAvailable = libraryPath.endsWith("file_interceptor.so")
                && Files.exists(Path.of(libraryPath))
                && DirectIo.detectSupport(root).isSupported();
        String reason = "this test needs Linux, gcc, and O_DIRECT in directory=" + root;
        assertThat(isAvailable || System.getenv("SHARDGATE_TEST_SKIP_NOTHING") == null)
                .as(reason)
                .isTrue();
        assumeTrue(isAvailable, reason);
        library = SymbolLookup.libraryLookup(Path.of(libraryPath), Arena.global());
        stopTrace();
    }

    /** Fails every call of {@code kinds} whose path contains {@code pathPart}. */
    public void failCalls(String pathPart, int errorNumber, CallKind... kinds) {
        long _ = setFault(kinds, pathPart, 0, Long.MAX_VALUE, errorNumber);
    }

    /** Blocks such calls until the fault is replaced or cleared. */
    public void blockCalls(String pathPart, CallKind... kinds) {
        failCalls(pathPart, 0, kinds);
    }

    /** Lets {@code skipCount} calls of {@code kinds} succeed, and then fails {@code failureCount}. */
    public void failLaterCalls(long skipCount, long failureCount, int errorNumber, CallKind... kinds) {
        long _ = setFault(kinds, "", skipCount, failureCount, errorNumber);
    }

    /** Returns the number of calls that failed. */
    public long clearFault() {
        return setFault(new CallKind[0], "", 0, 0, 0);
    }

    /** A wait for a wall-clock time that begins with a positive {@code offsetSeconds} lasts that much longer. */
    public void setClockOffset(long offsetSeconds) {
        callFunction("set_clock_offset", FunctionDescriptor.ofVoid(JAVA_LONG), offsetSeconds);
    }

    /** Makes every volume report no free space. */
    public void hideFreeSpace(boolean isHidden) {
        callFunction("hide_free_space", FunctionDescriptor.ofVoid(JAVA_INT), isHidden ? 1 : 0);
    }

    void startTrace(Path tracePath) {
        configureLibrary(root.toString(), tracePath.toString());
    }

    void stopTrace() {
        configureLibrary(root.toString(), "");
    }

    int getEventCount() {
        return Math.toIntExact((long) callFunction("get_event_count", FunctionDescriptor.of(JAVA_LONG)));
    }

    static List<Event> readTrace(Path tracePath) throws IOException {
        ByteBuffer input = ByteBuffer.wrap(Files.readAllBytes(tracePath)).order(ByteOrder.nativeOrder());
        List<Event> events = new ArrayList<>();
        while (input.hasRemaining()) {
            CallKind kind = CallKind.values()[(int) input.getLong()];
            boolean isSuccessful = input.getLong() != 0;
            long inode = input.getLong();
            long argument = input.getLong();
            byte[] path = new byte[(int) input.getLong()];
            byte[] data = new byte[(int) input.getLong()];
            input.get(path).get(data);
            events.add(new Event(kind, isSuccessful, inode, argument, new String(path, UTF_8), data));
        }
        return events;
    }

    @Override
    public void close() {
        clearFault();
        setClockOffset(0);
        hideFreeSpace(false);
        configureLibrary("", "");
    }

    private void configureLibrary(String rootPath, String tracePath) {
        callFunction(
                "configure",
                FunctionDescriptor.ofVoid(ADDRESS, ADDRESS),
                arena.allocateFrom(rootPath),
                arena.allocateFrom(tracePath));
    }

    @SuppressWarnings("EnumOrdinal")
    private long setFault(CallKind[] kinds, String pathPart, long skipCount, long failureCount, int errorNumber) {
        int kindMask =
                Arrays.stream(kinds).mapToInt(kind -> 1 << kind.ordinal()).sum();
        FunctionDescriptor descriptor =
                FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_LONG, JAVA_INT);
        return (long) callFunction(
                "set_fault", descriptor, kindMask, arena.allocateFrom(pathPart), skipCount, failureCount, errorNumber);
    }

    @SuppressWarnings("restricted")
    private Object callFunction(String name, FunctionDescriptor descriptor, Object... arguments) {
        try {
            return Linker.nativeLinker()
                    .downcallHandle(library.findOrThrow("interceptor_" + name), descriptor)
                    .invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call function=" + name, e);
        }
    }
}
