package io.shardgate.commands;

import io.shardgate.protocol.RespWriter;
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
        return encodePatch(body.length, 0, new RowCursor(0));
    }

    /** Returns the patch from {@code body} to {@code fields}, or null if it is time to write a new body. */
    static byte @Nullable [] createPatch(byte[] body, byte[] previousPatch, byte[] fields) {
        RowCursor previous = new RowCursor(previousPatch);
        previous.readNumber();
        RowCursor splices = new RowCursor(MAX_SPLICE_BYTES);
        if (!computeSplices(body, fields, splices)) {
            return null;
        }
        int loggedExcess = previous.readIntNumber() + Math.max(0, splices.getPosition() - FREE_SPLICE_BYTES);
        return loggedExcess > fields.length ? null : encodePatch(fields.length, loggedExcess, splices);
    }

    /** Returns whether the difference is small enough for a patch, whatever earlier patches have logged. */
    static boolean fitsInPatch(byte[] body, byte[] fields) {
        return computeSplices(body, fields, new RowCursor(MAX_SPLICE_BYTES));
    }

    /** Appends the patched body to {@code output}. */
    static void applyPatch(byte[] body, byte[] patch, RespWriter output) {
        RowCursor input = new RowCursor(patch);
        output.ensureCapacity(input.readIntNumber());
        input.readNumber();
        int bodyOffset = 0;
        while (input.getRemainingLength() > 0) {
            int spliceOffset = input.readIntNumber();
            output.writeEncoded(body, bodyOffset, spliceOffset - bodyOffset);
            bodyOffset = spliceOffset + input.readIntNumber();
            int insertedLength = input.readIntNumber();
            output.writeEncoded(patch, input.getPosition(), insertedLength);
            input.skipBytes(insertedLength);
        }
        output.writeEncoded(body, bodyOffset, body.length - bodyOffset);
    }

    /** Fields keep their order and new ones are appended, so one pass suffices. Returns false if they do not fit. */
    private static boolean computeSplices(byte[] body, byte[] fields, RowCursor splices) {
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
            RowCursor splices, int bodyStart, int bodyEnd, byte[] fields, int fieldsStart, int fieldsEnd) {
        int insertedLength = fieldsEnd - fieldsStart;
        if (splices.getRemainingLength() < MAX_SPLICE_HEADER_BYTES + insertedLength) {
            return false;
        }
        splices.writeNumber(bodyStart);
        splices.writeNumber(bodyEnd - bodyStart);
        splices.writeNumber(insertedLength);
        splices.writeBytes(fields, fieldsStart, insertedLength);
        return true;
    }

    private static byte[] encodePatch(int resultLength, int loggedExcess, RowCursor splices) {
        int headerBytes = RowCursor.getNumberLength(resultLength) + RowCursor.getNumberLength(loggedExcess);
        return new RowCursor(headerBytes + splices.getPosition())
                .writeNumber(resultLength)
                .writeNumber(loggedExcess)
                .writeBytes(splices.getWrittenBytes())
                .getWrittenBytes();
    }
}
