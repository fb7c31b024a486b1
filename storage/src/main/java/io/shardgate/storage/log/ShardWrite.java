package io.shardgate.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.shardgate.core.codec.Varints;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowTables;
import io.shardgate.protocol.ShardIds;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The log entry of one write. A move target logs the source's payload unchanged. The payload is a zero byte, the shard
 * ID and the sequence at fixed offsets, an optional time, and then the changes.
 */
public record ShardWrite(int shardId, long sequence, List<RowChange> changes) {
    /** The time of a payload that has none. */
    public static final long NO_TIME = 0;

    /** Reserves the space of the time that {@link #updatePayload} sets. */
    public static final long PENDING_TIME = 1;

    private static final int SHARD_ID_OFFSET = 1;
    private static final int SEQUENCE_OFFSET = 5;
    private static final int HEADER_BYTES = 13;

    /** In a restart skip, this byte and the previous sequence replace the changes. No kind of change has this code. */
    private static final byte RESTART_SKIP_CODE = -1;

    /** This byte and 7 bytes of Unix milliseconds may precede the changes, from format level 5 on. No kind of change has this code. */
    private static final byte TIME_CODE = -2;

    private static final int TIME_BITS = Long.SIZE - Byte.SIZE;
    private static final long TIME_MASK = (1L << TIME_BITS) - 1;

    public static boolean isWrite(byte[] payload) {
        return payload[0] == 0;
    }

    public static int readShardId(byte[] payload) {
        return ByteBuffer.wrap(payload).getInt(SHARD_ID_OFFSET);
    }

    public static long readSequence(byte[] payload) {
        return ByteBuffer.wrap(payload).getLong(SEQUENCE_OFFSET);
    }

    /** Returns the time at which the write's first primary logged it, or {@link #NO_TIME}. */
    public static long readTimeMillis(byte[] payload) {
        return hasTime(payload) ? ByteBuffer.wrap(payload).getLong(HEADER_BYTES) & TIME_MASK : NO_TIME;
    }

    /** Returns the write that follows the sequences which a forced recovery lost. No other payload ends with its header. */
    public static ShardWrite createGapEnd(int shardId, SequenceRange lostRange) {
        return new ShardWrite(shardId, lostRange.last() + 1, List.of());
    }

    public static boolean isGapEnd(byte[] payload) {
        return payload.length == HEADER_BYTES;
    }

    /** Returns the payload of a write without changes that follows {@code previousSequence}. It needs format level 3. */
    public static byte[] encodeRestartSkip(int shardId, long previousSequence, long sequence) {
        return ByteBuffer.allocate(HEADER_BYTES + 1 + Long.BYTES)
                .put(new ShardWrite(shardId, sequence, List.of()).encodePayload())
                .put(RESTART_SKIP_CODE)
                .putLong(previousSequence)
                .array();
    }

    public static boolean isRestartSkip(byte[] payload) {
        return payload.length > HEADER_BYTES && payload[HEADER_BYTES] == RESTART_SKIP_CODE;
    }

    /** Returns the sequence that the write continues. A {@linkplain #isGapEnd gap end} may also follow a lower one. */
    public static long readPreviousSequence(byte[] payload) {
        return isRestartSkip(payload) ? ByteBuffer.wrap(payload).getLong(HEADER_BYTES + 1) : readSequence(payload) - 1;
    }

    /** The history of a shard includes the writes of its ancestors. */
    public static boolean isWriteOf(int shardId, byte[] payload) {
        return isWrite(payload) && ShardIds.containsShard(readShardId(payload), shardId);
    }

    public static ShardWrite decodePayload(byte[] payload) {
        ByteBuf input = Unpooled.wrappedBuffer(payload).skipBytes(getChangesOffset(hasTime(payload)));
        List<RowChange> changes = new ArrayList<>(6);
        while (input.isReadable() && !isRestartSkip(payload)) {
            changes.add(new RowChange(
                    RowChange.Kind.fromCode(input.readByte()), Varints.readBytes(input), Varints.readBytes(input)));
        }
        return new ShardWrite(readShardId(payload), readSequence(payload), changes);
    }

    /**
     * Updates {@code payload}, the encoding of this write before its sequences were changed in place. Pages and chunks hold no
     * sequence, so this copies little even for a large write. Returns a new array if only one of the two has a time.
     */
    public byte[] updatePayload(byte[] payload, long timeMillis) {
        if (hasTime(payload) != (timeMillis != NO_TIME)) {
            return encodePayload(timeMillis);
        }
        ByteBuffer output = ByteBuffer.wrap(payload).putLong(SEQUENCE_OFFSET, sequence);
        if (timeMillis != NO_TIME) {
            output.putLong(HEADER_BYTES, encodeTime(timeMillis));
        }
        int offset = getChangesOffset(timeMillis != NO_TIME);
        for (RowChange change : changes) {
            offset += 1 + Varints.getEncodedLength(change.key()) + Varints.getEncodedLength(change.value());
            if (change.key()[0] != RowTables.PAGES && change.key()[0] != RowTables.CHUNKS) {
                output.put(offset - change.value().length, change.value());
            }
        }
        return payload;
    }

    public byte[] encodePayload() {
        return encodePayload(NO_TIME);
    }

    public byte[] encodePayload(long timeMillis) {
        int byteCount = getChangesOffset(timeMillis != NO_TIME);
        for (RowChange change : changes) {
            byteCount += 1 + Varints.getEncodedLength(change.key()) + Varints.getEncodedLength(change.value());
        }
        byte[] payload = new byte[byteCount];
        ByteBuf output = Unpooled.wrappedBuffer(payload).clear();
        output.writeByte(0).writeInt(shardId).writeLong(sequence);
        if (timeMillis != NO_TIME) {
            output.writeLong(encodeTime(timeMillis));
        }
        for (RowChange change : changes) {
            output.writeByte(change.kind().getCode());
            Varints.writeBytes(output, change.key());
            Varints.writeBytes(output, change.value());
        }
        return payload;
    }

    private static boolean hasTime(byte[] payload) {
        return payload.length > HEADER_BYTES && payload[HEADER_BYTES] == TIME_CODE;
    }

    private static int getChangesOffset(boolean hasTime) {
        return HEADER_BYTES + (hasTime ? Long.BYTES : 0);
    }

    private static long encodeTime(long timeMillis) {
        return (long) TIME_CODE << TIME_BITS | Math.clamp(timeMillis, 1, TIME_MASK);
    }
}
