package io.shardgate.core.file;

import io.shardgate.core.disk.CorruptionException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Encloses content in a magic number, a format version and a checksum. This layout is the same in every version. */
public final class FileEnvelope {
    public static final int OVERHEAD_BYTES = 12;

    private static final int HEADER_BYTES = 8;

    private final int magic;
    private final int formatVersion;

    public FileEnvelope(int magic, int formatVersion) {
        this.magic = magic;
        this.formatVersion = formatVersion;
    }

    public byte[] encodeContent(byte[] content) {
        ByteBuffer buffer = ByteBuffer.allocate(content.length + OVERHEAD_BYTES);
        buffer.putInt(magic).putInt(formatVersion).put(content);
        return buffer.putInt(computeChecksum(buffer.array())).array();
    }

    /** An intact file of another format version throws IOException, so that it is not quarantined as corrupt. */
    public byte[] decodeContent(byte[] bytes, Path path) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        if (bytes.length < OVERHEAD_BYTES
                || buffer.getInt(0) != magic
                || buffer.getInt(bytes.length - Integer.BYTES) != computeChecksum(bytes)) {
            throw new CorruptionException("file=" + path + " has an invalid magic number or checksum");
        }
        int storedVersion = buffer.getInt(Integer.BYTES);
        if (storedVersion != formatVersion) {
            throw new IOException("file=" + path + " has formatVersion=" + storedVersion
                    + ", but this release reads formatVersion=" + formatVersion);
        }
        return Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length - Integer.BYTES);
    }

    /** Returns whether the file exists and names this format version. It does not verify the checksum. */
    public boolean hasVersion(Path path) throws IOException {
        try (InputStream input = Files.newInputStream(path)) {
            return ByteBuffer.wrap(input.readNBytes(HEADER_BYTES))
                    .equals(ByteBuffer.allocate(HEADER_BYTES)
                            .putInt(magic)
                            .putInt(formatVersion)
                            .flip());
        } catch (NoSuchFileException e) {
            return false;
        }
    }

    /** Returns the content of the file, or null if it does not exist. */
    public byte @Nullable [] readFile(Path path) throws IOException {
        try {
            return decodeContent(Files.readAllBytes(path), path);
        } catch (NoSuchFileException e) {
            return null;
        }
    }

    /** Replaces the file atomically and durably. Calls for the same path must not overlap. */
    public void writeFile(Path path, byte[] content) throws IOException {
        DurableFiles.replaceFile(path, encodeContent(content));
    }

    private static int computeChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, bytes.length - Integer.BYTES);
        return (int) checksum.getValue();
    }
}
