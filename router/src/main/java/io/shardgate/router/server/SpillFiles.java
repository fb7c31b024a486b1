package io.shardgate.router.server;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.WorkerLane;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Unlinked, encrypted temporary files for the replies and the input that the router can neither keep in memory nor drop.
 * Thread-safe.
 */
final class SpillFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(SpillFiles.class);

    /** A channel copies each write of a heap buffer to direct memory. */
    private static final int MAX_WRITE_BYTES = 64 << 10;

    /** A mapped file, which has no descriptor. */
    final class Spill {
        private final Arena arena;
        private final ByteBuffer content;
        private final SpillCipher cipher;

        private Spill(Arena arena, ByteBuffer content, SpillCipher cipher) {
            this.cipher = cipher;
            this.arena = arena;
            this.content = content;
        }

        int getSize() {
            return content.capacity();
        }

        byte[] readBytes(int offset, int length) {
            return cipher.transformBytes(content.slice(offset, length), offset);
        }

        void deleteFile() {
            usedBytes.addAndGet(-content.capacity());
            arena.close();
        }
    }

    private final long maxBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    SpillFiles(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    long getUsedBytes() {
        return usedBytes.get();
    }

    /** Writes {@code ranges} to one file. If that is impossible, it logs the cause, and {@code callback} gets no file. */
    void spillRanges(Environment environment, List<ByteBuffer> ranges, Consumer<Optional<Spill>> callback) {
        // No watchdog waits for this lane, so a slow disk does not stop the router.
        environment.runBlocking(WorkerLane.ARCHIVE, () -> Optional.ofNullable(writeRanges(ranges)), callback);
    }

    private @Nullable Spill writeRanges(List<ByteBuffer> ranges) {
        long byteCount = ranges.stream().mapToLong(ByteBuffer::remaining).sum();
        List<String> failures = new ArrayList<>();
        if (usedBytes.addAndGet(byteCount) > maxBytes) {
            failures.add("the files would exceed maxBytes=" + maxBytes);
        } else {
            for (String directory : List.of(System.getProperty("java.io.tmpdir"), "/var/tmp")) {
                try {
                    return writeFile(Path.of(directory), ranges, byteCount);
                } catch (IOException error) {
                    failures.add(directory + ": " + error);
                }
            }
        }
        usedBytes.addAndGet(-byteCount);
        LOGGER.warn("No temporary file can take byteCount={} of a client's buffers: {}", byteCount, failures);
        return null;
    }

    /** {@link Spill#deleteFile} closes the arena. */
    @SuppressWarnings("MustBeClosedChecker")
    private Spill writeFile(Path directory, List<ByteBuffer> ranges, long byteCount) throws IOException {
        FileStore volume = Files.getFileStore(directory);
        if (volume.type().equals("tmpfs")) {
            throw new IOException("a tmpfs is memory too");
        } else if (volume.getUsableSpace() < byteCount + maxBytes / 4) {
            throw new IOException("the volume has only usableBytes=" + volume.getUsableSpace());
        }
        Path path = Files.createTempFile(directory, "shardgate-spill", null);
        try (FileChannel file = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE)) {
            SpillCipher cipher = new SpillCipher();
            int fileOffset = 0;
            for (ByteBuffer range : ranges) {
                for (int offset = range.position(); offset < range.limit(); ) {
                    ByteBuffer part = range.slice(offset, Math.min(MAX_WRITE_BYTES, range.limit() - offset));
                    int writtenBytes = file.write(ByteBuffer.wrap(cipher.transformBytes(part, fileOffset)));
                    offset += writtenBytes;
                    fileOffset += writtenBytes;
                }
            }
            Arena arena = Arena.ofShared();
            return new Spill(
                    arena,
                    file.map(FileChannel.MapMode.READ_ONLY, 0, byteCount, arena).asByteBuffer(),
                    cipher);
        }
    }
}
