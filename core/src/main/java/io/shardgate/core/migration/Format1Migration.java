package io.shardgate.core.migration;

import com.google.protobuf.CodedOutputStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.shardgate.core.migration.Format1Schema.Variant;
import io.shardgate.core.migration.Format1Type.RecordType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;

/**
 * Converts one state file, log entry or metadata value. Each of them names its own format and is replaced atomically or not at
 * all, so every mixture that an interruption leaves is readable.
 */
public final class Format1Migration {
    /** The envelope version of a state file, and the first byte of a control entry or metadata value, in format 1. */
    public static final int FORMAT_VERSION = 1;

    private interface Conversion {
        void convertRecord(ByteBuf input, CodedOutputStream output) throws IOException;
    }

    private Format1Migration() {}

    public static byte[] convertStateFile(String name, byte[] content) {
        RecordType type = Format1Schema.STATE_FILES.get(name);
        if (type == null) {
            throw new IllegalArgumentException("format 1 has no state file=" + name);
        }
        return convertBytes("state file=" + name, content, type::convertComponents);
    }

    /** {@code body} excludes the first byte of the payload. */
    public static byte[] convertControlEntry(byte[] body) {
        return convertVariant("control entry", body, Format1Schema.CONTROL_ENTRIES);
    }

    /** {@code body} excludes the first byte of the value. */
    public static byte[] convertMetadata(String key, byte[] body) {
        return convertVariant("metadata key=" + key, body, Format1Schema.METADATA_ENTRIES);
    }

    private static byte[] convertVariant(String description, byte[] bytes, List<Variant> variants) {
        return convertBytes(description, bytes, (input, output) -> {
            int nameHash = input.readInt();
            Variant variant = variants.stream()
                    .filter(candidate -> candidate.name().hashCode() == nameHash)
                    .findFirst()
                    .orElseThrow(() -> new IOException("nameHash=" + nameHash + " names no record"));
            variant.type().convertValue(input, variant.tag(), output);
        });
    }

    private static byte[] convertBytes(String description, byte[] bytes, Conversion conversion) {
        ByteBuf input = Unpooled.wrappedBuffer(bytes);
        ByteArrayOutputStream converted = new ByteArrayOutputStream();
        CodedOutputStream output = CodedOutputStream.newInstance(converted);
        try {
            conversion.convertRecord(input, output);
            if (input.isReadable()) {
                throw new IOException(input.readableBytes() + " bytes follow the record");
            }
            output.flush();
            return converted.toByteArray();
        } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException e) {
            throw new IllegalArgumentException(description + " is not valid in format 1: " + e.getMessage(), e);
        }
    }
}
