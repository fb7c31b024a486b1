package io.shardgate.bench.driver;

import static io.shardgate.protocol.SessionToken.NO_SEQUENCE;

import io.shardgate.protocol.RespReplyParser;
import io.shardgate.protocol.RespWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** A session's sequences, as a client of {@code MULTIPLEX} without options keeps them. */
final class PlainEntries implements SessionProtocol {
    private static final int PREFIX_ELEMENT_COUNT = 5;
    private static final byte[] NO_REQUEST_ID = new byte[0];

    private final IntUnaryOperator shardIdByPlayerId;
    private final Map<Integer, Entry> entriesByShardId = new HashMap<>();

    /** After a duplicate, the sequence counts as missing until a call that began later has raised it. */
    private static final class Entry {
        long sequence = NO_SEQUENCE;
        int duplicateCount;
        boolean isValid;
    }

    PlainEntries(IntUnaryOperator shardIdByPlayerId) {
        this.shardIdByPlayerId = shardIdByPlayerId;
    }

    @Override
    public synchronized Envelope createEnvelope(Request request, byte @Nullable [] requestId) {
        Entry entry =
                entriesByShardId.computeIfAbsent(shardIdByPlayerId.applyAsInt(request.playerId), _ -> new Entry());
        long sentSequence = entry.isValid ? entry.sequence : NO_SEQUENCE;
        int sentDuplicateCount = entry.duplicateCount;
        return new Envelope() {
            @Override
            public void writePrefix(RespWriter output, long callId, int argumentCount) {
                output.writeArrayHeader((long) PREFIX_ELEMENT_COUNT + argumentCount)
                        .writeBulkString("CALL")
                        .writeBulkString(Long.toString(callId))
                        .writeBulkString(Long.toString(sentSequence))
                        .writeBulkString(request.isFresh ? "1" : "0")
                        .writeBulkString(requestId == null ? NO_REQUEST_ID : requestId);
            }

            @Override
            public void readPrefix(RespReplyParser reply) {
                long sequence = reply.readInteger();
                updateEntry(entry, sequence, sentDuplicateCount, request.isWrite() && !reply.isError());
            }
        };
    }

    @Override
    public synchronized void resetState() {
        entriesByShardId.clear();
    }

    private synchronized void updateEntry(Entry entry, long sequence, int sentDuplicateCount, boolean hasWritten) {
        if (sequence != NO_SEQUENCE) {
            entry.sequence = Math.max(entry.sequence, sequence);
            entry.isValid |= sentDuplicateCount == entry.duplicateCount;
        } else if (hasWritten) {
            entry.duplicateCount++;
            entry.isValid = false;
        }
    }
}
