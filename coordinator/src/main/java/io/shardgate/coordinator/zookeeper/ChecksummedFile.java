package io.shardgate.coordinator.zookeeper;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A small file that holds one record and its CRC32C. */
final class ChecksummedFile {
    /** The file was read, but its content is damaged. */
    static final class ChecksumException extends IOException {
        private static final long serialVersionUID = 1;

        ChecksumException(Path path) {
            super("file=" + path + " has an invalid checksum");
        }
    }

    private ChecksummedFile() {}

    /** Returns null if there is no file at {@code path}. */
    static byte @Nullable [] readContent(Path path) throws IOException {
        byte[] bytes;
        try {
            bytes = Files.readAllBytes(path);
        } catch (NoSuchFileException e) {
            return null;
        }
        byte[] content = Arrays.copyOf(bytes, Math.max(0, bytes.length - Integer.BYTES));
        if (!Arrays.equals(bytes, appendChecksum(content))) {
            throw new ChecksumException(path);
        }
        return content;
    }

    /** Replaces the file atomically. The new name is durable after the next sync of the directory. */
    static void writeContent(Path path, byte[] content) throws IOException {
        Path temporaryFile = Files.write(path.resolveSibling(path.getFileName() + ".tmp"), appendChecksum(content));
        DurableSnapshotLog.syncFile(temporaryFile);
        Files.move(temporaryFile, path, StandardCopyOption.ATOMIC_MOVE);
    }

    private static byte[] appendChecksum(byte[] content) {
        CRC32C checksum = new CRC32C();
        checksum.update(content);
        return ByteBuffer.allocate(content.length + Integer.BYTES)
                .put(content)
                .putInt((int) checksum.getValue())
                .array();
    }
}
