package io.shardgate.disk.file;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accesses files with O_DIRECT, which bypasses the page cache, if {@code isSupported}. */
public record DirectIo(boolean isSupported) {
    /** The alignment of offsets, lengths and buffers. */
    public static final int BLOCK_BYTES = 4096;

    private static final Logger LOGGER = LoggerFactory.getLogger(DirectIo.class);
    private static final OpenOption DIRECT_OPTION = loadDirectOption();

    /** Java reports a missing feature like an I/O error, so only a repeated failure means that support is missing. */
    private static final int PROBE_ATTEMPT_COUNT = 3;

    /** Finds out whether the file system of {@code directory} supports O_DIRECT with {@link #BLOCK_BYTES}. */
    public static DirectIo detectSupport(Path directory) throws IOException {
        Path probePath = Files.write(directory.resolve("direct-io-probe"), new byte[0]);
        try {
            for (int attempt = 1; ; attempt++) {
                try (Arena arena = Arena.ofConfined();
                        FileChannel channel = FileChannel.open(probePath, StandardOpenOption.READ, DIRECT_OPTION)) {
                    channel.read(allocateBuffer(arena, BLOCK_BYTES), 0);
                    return new DirectIo(true);
                } catch (IOException | UnsupportedOperationException e) {
                    // This throws if the failure is not specific to O_DIRECT.
                    byte[] _ = Files.readAllBytes(probePath);
                    if (attempt == PROBE_ATTEMPT_COUNT) {
                        LOGGER.info(
                                "directory={} does not support O_DIRECT, so it uses the page cache: {}",
                                directory,
                                e.toString());
                        return new DirectIo(false);
                    }
                }
            }
        } finally {
            Files.delete(probePath);
        }
    }

    /** Returns a zero-filled buffer with the alignment that O_DIRECT requires. */
    public static ByteBuffer allocateBuffer(Arena arena, int byteCount) {
        return arena.allocate(byteCount, BLOCK_BYTES).asByteBuffer();
    }

    public static long alignDown(long offset) {
        return offset & -BLOCK_BYTES;
    }

    public static long alignUp(long offset) {
        return alignDown(offset + BLOCK_BYTES - 1);
    }

    public FileChannel openFile(Path path, StandardOpenOption mode) throws IOException {
        return isSupported ? FileChannel.open(path, mode, DIRECT_OPTION) : FileChannel.open(path, mode);
    }

    /** The JDK exports this option, but a reference to its class causes a javac warning that cannot be suppressed. */
    private static OpenOption loadDirectOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("the Java runtime lacks the module jdk.unsupported", e);
        }
    }
}
