package io.shardgate.core.codec;

import static io.shardgate.core.codec.Varints.readBytes;
import static io.shardgate.core.codec.Varints.readLong;
import static io.shardgate.core.codec.Varints.writeBytes;
import static io.shardgate.core.codec.Varints.writeLong;

import io.netty.buffer.ByteBuf;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.DataMessage.RoutingHints;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import java.util.Map;

/**
 * Direct codecs of the records that every operation uses. They produce the bytes that {@link ComponentsCodec} would,
 * without its method handles and boxing.
 */
final class RequestPathCodecs {
    static final Map<Class<?>, ValueCodec> CODECS = Map.of(
            DataRequest.class, ValueCodecs.createCodec(RequestPathCodecs::writeRequest, RequestPathCodecs::readRequest),
            DataReply.class, ValueCodecs.createCodec(RequestPathCodecs::writeReply, RequestPathCodecs::readReply),
            LogEntry.class, ValueCodecs.createCodec(RequestPathCodecs::writeEntry, RequestPathCodecs::readEntry));

    private RequestPathCodecs() {}

    private static void writeRequest(ByteBuf output, Object value) {
        DataRequest request = (DataRequest) value;
        writeLong(output, request.callId());
        writeLong(output, request.clusterId());
        writeLong(output, request.shardId());
        writeLong(output, request.generation());
        writeLong(output, request.term());
        writeLong(output, request.tokenSequence());
        output.writeBoolean(request.isFresh()).writeBoolean(request.requestId() != null);
        if (request.requestId() != null) {
            writeBytes(output, request.requestId());
        }
        ValueCodecs.writeByteArrays(output, request.arguments());
        writeLong(output, request.floorSequence());
        writeLong(output, request.routerTimeMillis());
    }

    private static DataRequest readRequest(ByteBuf input) {
        return new DataRequest(
                readLong(input),
                readLong(input),
                (int) readLong(input),
                readLong(input),
                readLong(input),
                readLong(input),
                input.readBoolean(),
                input.readBoolean() ? readBytes(input) : null,
                ValueCodecs.readByteArrays(input),
                readLong(input),
                readLong(input));
    }

    private static void writeReply(ByteBuf output, Object value) {
        DataReply reply = (DataReply) value;
        writeLong(output, reply.callId());
        writeBytes(output, reply.reply());
        writeLong(output, reply.sequence());
        output.writeBoolean(reply.isDuplicate());
        RoutingHints hints = reply.hints();
        writeLong(output, hints.term());
        writeLong(output, hints.roleVersion());
        writeLong(output, hints.committedSequence());
        output.writeBoolean(hints.isAsyncFollowerLagging());
        writeLong(output, hints.utilizationPercent());
        writeLong(output, hints.moveTargetGroupId());
    }

    private static DataReply readReply(ByteBuf input) {
        return new DataReply(
                readLong(input),
                readBytes(input),
                readLong(input),
                input.readBoolean(),
                new RoutingHints(
                        readLong(input),
                        (int) readLong(input),
                        readLong(input),
                        input.readBoolean(),
                        (int) readLong(input),
                        (int) readLong(input)));
    }

    private static void writeEntry(ByteBuf output, Object value) {
        LogEntry entry = (LogEntry) value;
        writeLong(output, entry.term());
        writeBytes(output, entry.payload());
    }

    private static LogEntry readEntry(ByteBuf input) {
        return new LogEntry(readLong(input), readBytes(input));
    }
}
