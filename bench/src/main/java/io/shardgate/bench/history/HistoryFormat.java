package io.shardgate.bench.history;

import io.shardgate.bench.driver.ContentSummary;
import io.shardgate.bench.driver.Dataset;
import io.shardgate.bench.driver.Items;
import io.shardgate.bench.driver.Outcome;
import io.shardgate.bench.history.Operation.Kind;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The encoding of a history: {@link #MAGIC}, {@link #VERSION}, then blocks of {@code (length, CRC32C, content)}. The
 * first block is the header, an empty block is the end, and each other block holds operations in no particular order.
 * An operation is a list of varints, whose end time is relative to the previous operation of its block.
 */
final class HistoryFormat {
    static final long MAGIC = 0x5347_4849_5354_5259L; // "SGHISTRY"
    static final int VERSION = 4;
    static final int MAX_BLOCK_BYTES = 64 << 10;
    static final int MAX_OPERATION_BYTES = 160;

    /** Set in an operation's first byte if a content summary follows. Version 1 never sets it. */
    private static final int CONTENT_FLAG = 0x80;

    /** Set in an operation's first byte if an item ID follows. Versions 1 and 2 never set it. */
    private static final int ITEM_FLAG = 0x08;

    // The index of a constant in these lists is its stored code.
    private static final List<Kind> KINDS = List.of(
            Kind.SESSION_READ,
            Kind.FRESH_READ,
            Kind.PURCHASE,
            Kind.RESEND,
            Kind.INITIAL_READ,
            Kind.FINAL_READ,
            Kind.ITEM_READ);
    private static final List<Outcome> OUTCOMES = List.of(
            Outcome.OK, Outcome.GUARD_FAILED, Outcome.MISSING, Outcome.CORRUPT, Outcome.NOT_APPLIED, Outcome.UNKNOWN);

    private HistoryFormat() {}

    static int computeChecksum(byte[] content, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(content, 0, length);
        return (int) checksum.getValue();
    }

    static void encodeOperation(Operation operation, long previousEndNanos, ByteBuffer output) {
        ContentSummary content = operation.content();
        output.put((byte) ((content == null ? 0 : CONTENT_FLAG)
                | (operation.itemId() == Items.NO_ID ? 0 : ITEM_FLAG)
                | KINDS.indexOf(operation.kind()) << 4
                | OUTCOMES.indexOf(operation.outcome())));
        writeVarint(output, operation.shardId());
        writeVarint(output, operation.playerId());
        writeVarint(output, operation.sessionId());
        writeVarint(output, operation.endNanos() - previousEndNanos);
        writeVarint(output, operation.endNanos() - operation.startNanos());
        if (operation.kind().isWrite()) {
            writeVarint(output, operation.purchaseId());
            writeVarint(output, operation.price());
        }
        if (operation.outcome() == Outcome.OK) {
            writeVarint(output, operation.purchaseCount());
            writeVarint(output, Dataset.INITIAL_GOLD - operation.gold());
            writeVarint(output, operation.itemTotal() + 1);
        }
        if (content != null) {
            writeVarint(output, content.itemResidue());
            writeVarint(output, content.valueChecksum() + 1);
        }
        if (operation.itemId() != Items.NO_ID) {
            writeVarint(output, operation.itemId());
        }
    }

    /** Throws a {@link RuntimeException} if {@code input} does not start with an operation. */
    static Operation decodeOperation(int generatorIndex, long previousEndNanos, ByteBuffer input) {
        int tag = input.get() & 0xFF;
        Kind kind = KINDS.get((tag & ~CONTENT_FLAG) >> 4);
        Outcome outcome = OUTCOMES.get(tag & (ITEM_FLAG - 1));
        int shardId = Math.toIntExact(readVarint(input));
        int playerId = Math.toIntExact(readVarint(input));
        long sessionId = readVarint(input);
        long endNanos = previousEndNanos + readVarint(input);
        long startNanos = endNanos - readVarint(input);
        long purchaseId = kind.isWrite() ? readVarint(input) : 0;
        long price = kind.isWrite() ? readVarint(input) : 0;
        boolean hasState = outcome == Outcome.OK;
        return new Operation(
                generatorIndex,
                kind,
                outcome,
                shardId,
                playerId,
                sessionId,
                startNanos,
                endNanos,
                purchaseId,
                price,
                hasState ? readVarint(input) : 0,
                hasState ? Dataset.INITIAL_GOLD - readVarint(input) : 0,
                hasState ? readVarint(input) - 1 : -1,
                (tag & CONTENT_FLAG) == 0 ? null : new ContentSummary(readVarint(input), readVarint(input) - 1),
                (tag & ITEM_FLAG) == 0 ? Items.NO_ID : readVarint(input));
    }

    private static void writeVarint(ByteBuffer output, long value) {
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            output.put((byte) (rest | 0x80));
        }
        output.put((byte) rest);
    }

    private static long readVarint(ByteBuffer input) {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            byte next = input.get();
            value |= (long) (next & 0x7F) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new IllegalArgumentException("varint exceeds 10 bytes");
    }
}
