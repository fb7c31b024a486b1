package io.shardgate.core.message;

import static io.shardgate.core.codec.DirectFields.readBoolean;
import static io.shardgate.core.codec.DirectFields.readByteArrays;
import static io.shardgate.core.codec.DirectFields.readBytes;
import static io.shardgate.core.codec.DirectFields.readChunk;
import static io.shardgate.core.codec.DirectFields.readEnd;
import static io.shardgate.core.codec.DirectFields.readHighTagLong;
import static io.shardgate.core.codec.DirectFields.readInt;
import static io.shardgate.core.codec.DirectFields.readLong;
import static io.shardgate.core.codec.DirectFields.readNullableBytes;
import static io.shardgate.core.codec.DirectFields.readStart;
import static io.shardgate.core.codec.DirectFields.readStartTag;
import static io.shardgate.core.codec.DirectFields.skipBytes;
import static io.shardgate.core.codec.DirectFields.writeBoolean;
import static io.shardgate.core.codec.DirectFields.writeBytes;
import static io.shardgate.core.codec.DirectFields.writeChunk;
import static io.shardgate.core.codec.DirectFields.writeEnd;
import static io.shardgate.core.codec.DirectFields.writeHighTagBoolean;
import static io.shardgate.core.codec.DirectFields.writeHighTagLong;
import static io.shardgate.core.codec.DirectFields.writeLong;
import static io.shardgate.core.codec.DirectFields.writeNullableBytes;
import static io.shardgate.core.codec.DirectFields.writeStart;

import io.netty.buffer.ByteBuf;
import io.shardgate.core.codec.DirectEnumField;
import io.shardgate.core.message.DataMessage.DataRefusal;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.message.DataMessage.RoutingHints;
import io.shardgate.core.message.ReplicationMessage.Ack;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.core.message.ReplicationMessage.ReadIndexReply;
import io.shardgate.core.message.ReplicationMessage.ReadIndexRequest;
import io.shardgate.core.message.TransferMessage.ChunkReply;
import io.shardgate.core.topology.ClockHistory;
import io.shardgate.core.topology.ClockReading;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Direct codecs of the messages that every operation uses, and of the chunks of a copy.
 * They produce the bytes that RecordCodec would, without its streams,
 * method handles and boxing. The numbers are the records' tags, in ascending order; RequestPathCodecsTest fails if they differ.
 */
final class RequestPathCodecs {
    private static final int DATA_REQUEST = 1;
    private static final int DATA_REPLY = 2;
    private static final int DATA_REFUSAL = 3;
    private static final int APPEND = 13;
    private static final int ACK = 14;
    private static final int READ_INDEX_REQUEST = 15;
    private static final int READ_INDEX_REPLY = 16;
    private static final int CHUNK_REPLY = 143;
    private static final DirectEnumField<RefusalReason> REFUSAL_REASONS = new DirectEnumField<>(RefusalReason.class);

    private RequestPathCodecs() {}

    /** Returns false, and writes nothing, if the message has no direct codec. */
    static boolean writeMessage(ByteBuf output, Message message) {
        switch (message) {
            case DataRequest request -> writeRequest(output, request);
            case DataReply reply -> writeReply(output, reply);
            case DataRefusal refusal
            when refusal.shardRoute() == null && refusal.groupRoute() == null -> writeRefusal(output, refusal);
            case Append append when append.clockErrors().isEmpty() -> writeAppend(output, append);
            case Ack ack -> writeAck(output, ack);
            case ReadIndexRequest request -> writeReadIndexRequest(output, request);
            case ReadIndexReply reply -> writeReadIndexReply(output, reply);
            case ChunkReply reply -> writeChunkReply(output, reply);
            default -> {
                return false;
            }
        }
        return true;
    }

    /** Returns null, at any reader index, if the message has no direct codec or has an unknown field. */
    static @Nullable Message readMessage(ByteBuf input) {
        int tag = readStartTag(input);
        Message message = switch (tag) {
            case DATA_REQUEST -> readRequest(input);
            case DATA_REPLY -> readReply(input);
            case DATA_REFUSAL -> readRefusal(input);
            case APPEND -> readAppend(input);
            case ACK -> readAck(input);
            case READ_INDEX_REQUEST -> new ReadIndexRequest(readLong(input, 1), readLong(input, 2), readLong(input, 3));
            case READ_INDEX_REPLY ->
                new ReadIndexReply(readLong(input, 1), readLong(input, 2), readLong(input, 3), readLong(input, 4));
            case CHUNK_REPLY ->
                new ChunkReply(
                        readLong(input, 1),
                        readInt(input, 2),
                        readLong(input, 3),
                        readChunk(input, 4),
                        readInt(input, 5));
            default -> null;
        };
        return message != null && readEnd(input, tag) && !input.isReadable() ? message : null;
    }

    private static void writeChunkReply(ByteBuf output, ChunkReply reply) {
        writeStart(output, CHUNK_REPLY);
        writeLong(output, 1, reply.copyId());
        writeLong(output, 2, reply.fileIndex());
        writeLong(output, 3, reply.offset());
        writeChunk(output, 4, reply.data());
        writeLong(output, 5, reply.checksum());
        writeEnd(output, CHUNK_REPLY);
    }

    static long readReplyCallId(ByteBuf input) {
        return readStartTag(input) == DATA_REPLY ? readLong(input, 1) : 0;
    }

    private static void writeRequest(ByteBuf output, DataRequest request) {
        writeStart(output, DATA_REQUEST);
        writeLong(output, 1, request.callId());
        writeLong(output, 2, request.clusterId());
        writeLong(output, 3, request.shardId());
        writeLong(output, 4, request.generation());
        writeLong(output, 5, request.term());
        writeLong(output, 6, request.tokenSequence());
        writeBoolean(output, 7, request.isFresh());
        writeNullableBytes(output, 8, request.requestId());
        for (byte[] argument : request.arguments()) {
            writeNullableBytes(output, 9, argument);
        }
        writeLong(output, 10, request.floorSequence());
        writeLong(output, 11, request.routerTimeMillis());
        writeBoolean(output, 12, request.isPlainWrite());
        writeLong(output, 13, request.flowId());
        writeLong(output, 14, request.timeoutMillis());
        writeLong(output, 15, request.requestTimeoutMillis());
        writeHighTagLong(output, 16, request.watchAgeMillis());
        writeHighTagLong(output, 17, request.waitedMillis());
        writeHighTagLong(output, 18, request.routerStepMillis());
        writeHighTagBoolean(output, 19, request.isRouterClockConfirmed());
        writeHighTagLong(output, 760, request.readId());
        writeEnd(output, DATA_REQUEST);
    }

    private static DataRequest readRequest(ByteBuf input) {
        return new DataRequest(
                readLong(input, 1),
                readLong(input, 2),
                readInt(input, 3),
                readLong(input, 4),
                readLong(input, 5),
                readLong(input, 6),
                readBoolean(input, 7),
                readNullableBytes(input, 8),
                readByteArrays(input, 9),
                readLong(input, 10),
                readLong(input, 11),
                readBoolean(input, 12),
                readInt(input, 13),
                readInt(input, 14),
                readInt(input, 15),
                readHighTagLong(input, 16),
                readHighTagLong(input, 17),
                readHighTagLong(input, 18),
                readHighTagLong(input, 19) != 0,
                readHighTagLong(input, 760));
    }

    private static void writeReply(ByteBuf output, DataReply reply) {
        writeStart(output, DATA_REPLY);
        writeLong(output, 1, reply.callId());
        writeBytes(output, 2, reply.reply());
        writeLong(output, 3, reply.sequence());
        writeBoolean(output, 4, reply.isDuplicate());
        writeHints(output, reply.hints());
        writeLong(output, 6, reply.transactionSequence());
        writeEnd(output, DATA_REPLY);
    }

    private static void writeRefusal(ByteBuf output, DataRefusal refusal) {
        writeStart(output, DATA_REFUSAL);
        writeLong(output, 1, refusal.callId());
        REFUSAL_REASONS.writeConstant(output, 2, refusal.reason());
        writeHints(output, refusal.hints());
        writeEnd(output, DATA_REFUSAL);
    }

    private static void writeHints(ByteBuf output, RoutingHints hints) {
        writeStart(output, 5);
        writeLong(output, 1, hints.term());
        writeLong(output, 2, hints.roleVersion());
        writeLong(output, 3, hints.committedSequence());
        writeBoolean(output, 4, hints.isAsyncFollowerLagging());
        writeLong(output, 5, hints.utilizationPercent());
        writeLong(output, 6, hints.moveTargetGroupId());
        writeLong(output, 7, hints.commitIndex());
        writeEnd(output, 5);
    }

    private static @Nullable DataReply readReply(ByteBuf input) {
        long callId = readLong(input, 1);
        byte[] reply = readBytes(input, 2);
        long sequence = readLong(input, 3);
        boolean isDuplicate = readBoolean(input, 4);
        RoutingHints hints = readHints(input);
        return hints == null ? null : new DataReply(callId, reply, sequence, isDuplicate, hints, readLong(input, 6));
    }

    private static @Nullable DataRefusal readRefusal(ByteBuf input) {
        long callId = readLong(input, 1);
        RefusalReason reason = REFUSAL_REASONS.readConstant(input, 2);
        RoutingHints hints = readHints(input);
        return reason == null || hints == null ? null : new DataRefusal(callId, reason, null, null, hints);
    }

    private static @Nullable RoutingHints readHints(ByteBuf input) {
        if (!readStart(input, 5)) {
            return null;
        }
        RoutingHints hints = new RoutingHints(
                readLong(input, 1),
                readInt(input, 2),
                readLong(input, 3),
                readBoolean(input, 4),
                readInt(input, 5),
                readInt(input, 6),
                readLong(input, 7));
        return readEnd(input, 5) ? hints : null;
    }

    private static void writeAppend(ByteBuf output, Append append) {
        writeStart(output, APPEND);
        writeLong(output, 1, append.term());
        writeLong(output, 2, append.sessionId());
        writeLong(output, 3, append.firstIndex());
        for (LogEntry entry : append.entries()) {
            writeStart(output, 4);
            writeLong(output, 1, entry.term());
            writeBytes(output, 2, entry.payload());
            writeEnd(output, 4);
        }
        writeLong(output, 5, append.commitIndex());
        writeLong(output, 6, append.roleVersion());
        writeBoolean(output, 7, append.isSyncFollower());
        writeBoolean(output, 8, append.isAsyncFollowerLagging());
        writeLong(output, 9, append.probeId());
        ClockHistory history = append.clockHistory();
        if (history != null) {
            writeStart(output, 960);
            writeLong(output, 1, history.observedMillis());
            writeLong(output, 2, history.candidateMillis());
            writeLong(output, 3, history.confirmedMillis());
            writeEnd(output, 960);
        }
        writeEnd(output, APPEND);
    }

    private static @Nullable Append readAppend(ByteBuf input) {
        long term = readLong(input, 1);
        long sessionId = readLong(input, 2);
        long firstIndex = readLong(input, 3);
        List<LogEntry> entries = readEntries(input, 4);
        if (entries == null) {
            return null;
        }
        long commitIndex = readLong(input, 5);
        int roleVersion = readInt(input, 6);
        boolean isSyncFollower = readBoolean(input, 7);
        boolean isAsyncFollowerLagging = readBoolean(input, 8);
        long probeId = readLong(input, 9);
        // Unlike readStart, readStartTag accepts a key of two bytes.
        int keyIndex = input.readerIndex();
        ClockHistory history = null;
        if (readStartTag(input) == 960) {
            history = new ClockHistory(readLong(input, 1), readLong(input, 2), readLong(input, 3));
        } else {
            input.readerIndex(keyIndex);
        }
        return history != null && !readEnd(input, 960)
                ? null
                : new Append(
                        term,
                        sessionId,
                        firstIndex,
                        entries,
                        commitIndex,
                        roleVersion,
                        isSyncFollower,
                        isAsyncFollowerLagging,
                        probeId,
                        List.of(),
                        history);
    }

    /** A first pass counts the entries, so that the list is allocated once. */
    private static @Nullable List<LogEntry> readEntries(ByteBuf input, int tag) {
        int startIndex = input.readerIndex();
        int count = 0;
        for (; readStart(input, tag); count++) {
            readLong(input, 1);
            skipBytes(input, 2);
            if (!readEnd(input, tag)) {
                return null;
            }
        }
        input.readerIndex(startIndex);
        List<LogEntry> entries = new ArrayList<>(count);
        while (readStart(input, tag)) {
            entries.add(new LogEntry(readLong(input, 1), readBytes(input, 2)));
            readEnd(input, tag);
        }
        return entries;
    }

    private static void writeAck(ByteBuf output, Ack ack) {
        writeStart(output, ACK);
        writeLong(output, 1, ack.term());
        writeLong(output, 2, ack.sessionId());
        writeLong(output, 3, ack.durableIndex());
        writeLong(output, 4, ack.probeId());
        writeStart(output, 6);
        writeLong(output, 1, ack.clock().timeMillis());
        writeLong(output, 2, ack.clock().stepMillis());
        writeBoolean(output, 3, ack.clock().isConfirmed());
        writeEnd(output, 6);
        writeBoolean(output, 7, ack.isVerified());
        writeBoolean(output, 8, ack.isTailNearlyFull());
        writeEnd(output, ACK);
    }

    private static @Nullable Ack readAck(ByteBuf input) {
        long term = readLong(input, 1);
        long sessionId = readLong(input, 2);
        long durableIndex = readLong(input, 3);
        long probeId = readLong(input, 4);
        if (!readStart(input, 6)) {
            return null;
        }
        ClockReading clock = new ClockReading(readLong(input, 1), readLong(input, 2), readBoolean(input, 3));
        return readEnd(input, 6)
                ? new Ack(term, sessionId, durableIndex, probeId, clock, readBoolean(input, 7), readBoolean(input, 8))
                : null;
    }

    private static void writeReadIndexRequest(ByteBuf output, ReadIndexRequest request) {
        writeStart(output, READ_INDEX_REQUEST);
        writeLong(output, 1, request.term());
        writeLong(output, 2, request.sessionId());
        writeLong(output, 3, request.batchId());
        writeEnd(output, READ_INDEX_REQUEST);
    }

    private static void writeReadIndexReply(ByteBuf output, ReadIndexReply reply) {
        writeStart(output, READ_INDEX_REPLY);
        writeLong(output, 1, reply.term());
        writeLong(output, 2, reply.sessionId());
        writeLong(output, 3, reply.batchId());
        writeLong(output, 4, reply.commitIndex());
        writeEnd(output, READ_INDEX_REPLY);
    }
}
