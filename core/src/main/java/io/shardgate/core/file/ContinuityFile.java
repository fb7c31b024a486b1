package io.shardgate.core.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.shardgate.core.disk.CorruptionException;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A read returns the last completed write of a process that has closed the file, a later write of it, or nothing. The file has two
 * memory-mapped copies of the content, followed by the path of its data directory. Thread-safe.
 */
public final class ContinuityFile implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ContinuityFile.class);
    private static final FileEnvelope ENVELOPE = new FileEnvelope(0x53474352, 1); // "SGCR"
    private static final int COPY_BYTES = 1_024;
    private static final int MAPPED_BYTES = 2 * COPY_BYTES;

    /**
     * Closing any descriptor of a file releases the process's lock on it, so a file that one member of the process has open is
     * never opened again. Guarded by the class's monitor.
     */
    private static final Map<Path, ContinuityFile> OPEN_FILES = new HashMap<>();

    private final Path path;
    private final Path dataDirectory;
    private final FileChannel channel;
    private final Arena arena = Arena.ofShared();
    private final MemorySegment mapping;

    private ContinuityFile(Path path, Path dataDirectory, FileChannel channel) throws IOException {
        this.dataDirectory = dataDirectory;
        this.path = path;
        this.channel = channel;
        this.mapping = channel.map(FileChannel.MapMode.READ_WRITE, 0, MAPPED_BYTES, arena);
    }

    /** Creates the file if it is absent, and locks it until {@link #close} or the end of the process. */
    static synchronized ContinuityFile openFile(Path path, Path dataDirectory) throws IOException {
        if (OPEN_FILES.containsKey(path.toAbsolutePath())) {
            throw new IOException("continuity record=" + path + " is in use by another node in this process");
        }
        FileChannel channel = FileChannel.open(path, CREATE, READ, WRITE, NOFOLLOW_LINKS);
        try {
            if (channel.tryLock() == null) {
                throw new IOException("continuity record=" + path + " is in use by another process");
            }
            // Writing every byte allocates the file. A store to a hole of a full volume would raise SIGBUS.
            byte[] pathBytes = dataDirectory.toUri().toString().getBytes(UTF_8);
            ByteBuffer bytes = ByteBuffer.allocate(MAPPED_BYTES + pathBytes.length);
            channel.read(bytes, 0);
            DurableFiles.writeFully(channel, bytes.clear().put(MAPPED_BYTES, pathBytes), 0);
            channel.truncate(bytes.capacity()).force(true);
            DurableFiles.syncDirectory(requireNonNull(path.getParent()));
            ContinuityFile file = new ContinuityFile(path, dataDirectory, channel);
            OPEN_FILES.put(path.toAbsolutePath(), file);
            return file;
        } catch (IOException | RuntimeException e) {
            channel.close();
            throw e;
        }
    }

    /** Returns the data directory of the file at {@code path}, or null if that part is damaged or the file has been deleted. */
    static synchronized @Nullable Path readDataDirectory(Path path) throws IOException {
        ContinuityFile openFile = OPEN_FILES.get(path.toAbsolutePath());
        if (openFile != null) {
            return openFile.dataDirectory;
        }
        try {
            byte[] bytes = Files.readAllBytes(path);
            int offset = Math.min(MAPPED_BYTES, bytes.length);
            return new File(URI.create(new String(bytes, offset, bytes.length - offset, UTF_8))).toPath();
        } catch (IllegalArgumentException | NoSuchFileException e) {
            return null;
        }
    }

    /** Returns whether the file at {@code path} exists, and no process has it open. */
    static synchronized boolean isClosed(Path path) throws IOException {
        if (OPEN_FILES.containsKey(path.toAbsolutePath())) {
            return false;
        }
        try (FileChannel channel = FileChannel.open(path, WRITE, NOFOLLOW_LINKS)) {
            return channel.tryLock() != null;
        } catch (NoSuchFileException | OverlappingFileLockException e) {
            return false;
        }
    }

    /** Like {@link #readContent()}, without the lock, so the file's process may still change the result. */
    static synchronized byte @Nullable [] readContent(Path path) throws IOException {
        ContinuityFile openFile = OPEN_FILES.get(path.toAbsolutePath());
        return openFile != null
                ? openFile.readContent()
                : decodeCopies(MemorySegment.ofArray(Arrays.copyOf(Files.readAllBytes(path), MAPPED_BYTES)), path);
    }

    /** Returns null if nothing was written, or if both copies are damaged. */
    public synchronized byte @Nullable [] readContent() {
        return decodeCopies(mapping, path);
    }

    private static byte @Nullable [] decodeCopies(MemorySegment copies, Path path) {
        for (int offset = 0; offset < MAPPED_BYTES; offset += COPY_BYTES) {
            ByteBuffer copy = copies.asSlice(offset, COPY_BYTES).asByteBuffer();
            int length = copy.getInt();
            if (length != 0) {
                byte[] bytes = new byte[Math.clamp(length, 0, copy.remaining())];
                copy.get(bytes);
                try {
                    return ENVELOPE.decodeContent(bytes, path);
                } catch (CorruptionException | IOException e) {
                    LOGGER.warn("Ignoring the copy at offset={} of a continuity record: {}", offset, e.getMessage());
                }
            }
        }
        return null;
    }

    /** Replaces the content and syncs it, which does nothing on tmpfs. The second copy stays intact while the first changes. */
    public synchronized void writeContent(byte[] content) {
        byte[] bytes = ENVELOPE.encodeContent(content);
        for (int offset = 0; offset < MAPPED_BYTES; offset += COPY_BYTES) {
            mapping.asSlice(offset, COPY_BYTES)
                    .asByteBuffer()
                    .putInt(bytes.length)
                    .put(bytes);
            VarHandle.storeStoreFence();
        }
        mapping.force();
    }

    @Override
    public void close() throws IOException {
        synchronized (ContinuityFile.class) {
            OPEN_FILES.remove(path.toAbsolutePath(), this);
            synchronized (this) {
                arena.close();
                channel.close();
            }
        }
    }
}
