package io.shardgate.commands;

import io.shardgate.protocol.RespWriter;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The difference between the body row of a packed hash and its current fields. It is kept in the head, so that a write
 * to one field does not log the others, and a read is a few array copies.
 *
 * <p>Format: the length of the result, the logged excess, then splices in body order, each an offset, a removed length,
 * an inserted length and the inserted bytes.
 *
 * <p>Each write logs the whole patch again. The <em>logged excess</em> sums what those writes logged beyond a patch of
 * one small field. Once it exceeds the size of the hash, a new body would have been cheaper, so the patch is dropped.
 */
final class BodyPatch {
    private static final int MAX_SPLICE_BYTES = 256;
    /** The size of the splice for one counter, such as gold. */
    private static final int FREE_SPLICE_BYTES = 24;
    /** Three numbers below 65,536. */
    private static final int MAX_SPLICE_HEADER_BYTES = 9;

    private BodyPatch() {}

    /** Returns the patch that changes nothing. */
    static byte[] createEmptyPatch(byte[] body) {
        return encodePatch(body.length, 0, ByteBuffer.allocate(0));
    }

    /** Returns the patch from {@code body} to {@code fields}, or null if it is time to write a new body. */
    static byte @Nullable [] createPatch(byte[] body, byte[] previousPatch, byte[] fields) {
        ByteBuffer previous = ByteBuffer.wrap(previousPatch);
        RowNumbers.readNumber(previous);
        ByteBuffer splices = ByteBuffer.allocate(MAX_SPLICE_BYTES);
        if (!computeSplices(body, fields, splices)) {
            return null;
        }
        int loggedExcess = RowNumbers.readInt(previous) + Math.max(0, splices.position() - FREE_SPLICE_BYTES);
        return loggedExcess > fields.length ? null : encodePatch(fields.length, loggedExcess, splices);
    }

    /** Returns whether the difference is small enough for a patch, whatever earlier patches have logged. */
    static boolean fitsInPatch(byte[] body, byte[] fields) {
        return computeSplices(body, fields, ByteBuffer.allocate(MAX_SPLICE_BYTES));
    }

    /** Appends the patched body to {@code output}. */
    static void applyPatch(byte[] body, byte[] patch, RespWriter output) {
        ByteBuffer input = ByteBuffer.wrap(patch);
        output.ensureCapacity(RowNumbers.readInt(input));
        RowNumbers.readNumber(input);
        int bodyOffset = 0;
        while (input.hasRemaining()) {
            int spliceOffset = RowNumbers.readInt(input);
            output.writeEncoded(body, bodyOffset, spliceOffset - bodyOffset);
            bodyOffset = spliceOffset + RowNumbers.readInt(input);
            int insertedLength = RowNumbers.readInt(input);
            output.writeEncoded(patch, input.position(), insertedLength);
            input.position(input.position() + insertedLength);
        }
        output.writeEncoded(body, bodyOffset, body.length - bodyOffset);
    }

    /** Fields keep their order and new ones are appended, so one pass suffices. Returns false if they do not fit. */
    private static boolean computeSplices(byte[] body, byte[] fields, ByteBuffer splices) {
        PackedFields oldPair = new PackedFields(body);
        PackedFields newPair = new PackedFields(fields);
        boolean hasNewPair = newPair.advancePair();
        boolean isFitting = true;
        while (isFitting && oldPair.advancePair()) {
            if (!hasNewPair || !oldPair.hasSameName(newPair)) {
                isFitting = addSplice(splices, oldPair.getPairStart(), oldPair.getPairEnd(), fields, 0, 0);
                continue;
            }
            isFitting = oldPair.hasSameValue(newPair)
                    || addSplice(
                            splices,
                            oldPair.getValueStart(),
                            oldPair.getPairEnd(),
                            fields,
                            newPair.getValueStart(),
                            newPair.getPairEnd());
            hasNewPair = newPair.advancePair();
        }
        return isFitting
                && (!hasNewPair
                        || addSplice(splices, body.length, body.length, fields, newPair.getPairStart(), fields.length));
    }

    private static boolean addSplice(
            ByteBuffer splices, int bodyStart, int bodyEnd, byte[] fields, int fieldsStart, int fieldsEnd) {
        int insertedLength = fieldsEnd - fieldsStart;
        if (splices.remaining() < MAX_SPLICE_HEADER_BYTES + insertedLength) {
            return false;
        }
        RowNumbers.writeNumber(splices, bodyStart);
        RowNumbers.writeNumber(splices, bodyEnd - bodyStart);
        RowNumbers.writeNumber(splices, insertedLength);
        splices.put(fields, fieldsStart, insertedLength);
        return true;
    }

    private static byte[] encodePatch(int resultLength, int loggedExcess, ByteBuffer splices) {
        ByteBuffer output = ByteBuffer.allocate(2 * RowNumbers.MAX_BYTES + splices.position());
        RowNumbers.writeNumber(output, resultLength);
        RowNumbers.writeNumber(output, loggedExcess);
        return RowNumbers.copyWrittenBytes(output.put(splices.flip()));
    }
}
