package io.shardgate.core.row;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An after-image of a row, or of some of its fields. Replicas apply it without reading. */
public record RowChange(Kind kind, byte[] key, byte[] value) {
    private static final byte[] NO_VALUE = {};

    /** Returns a {@code PUT}, or a {@code DELETE} if {@code value} is null. */
    public static RowChange createChange(byte[] key, byte @Nullable [] value) {
        return value == null ? new RowChange(Kind.DELETE, key, NO_VALUE) : new RowChange(Kind.PUT, key, value);
    }

    /** Returns whether this changes one row from {@code fromKey}, inclusive, to {@code toKey}, exclusive. */
    public boolean isWithin(byte[] fromKey, byte[] toKey) {
        return kind != Kind.DISCARD_RANGE
                && Arrays.compareUnsigned(key, fromKey) >= 0
                && Arrays.compareUnsigned(key, toKey) < 0;
    }

    public enum Kind {
        PUT(0),
        /** A PUT of a row that is rarely read again, and therefore not cached. */
        PUT_UNCACHED(1),
        /** {@code value} is empty, or describes the deletion to readers of the log. */
        DELETE(2),
        /**
         * Frees the rows from {@code key}, inclusive, to {@code value}, exclusive. They stay visible for an undefined
         * time, so no command at this or a later sequence may depend on that range or write to it.
         */
        DISCARD_RANGE(3),
        /** Appends {@code value}, which is fragments of {@link FieldRows}, to a row that exists. */
        APPEND(4);

        private final byte code;

        Kind(int code) {
            this.code = (byte) code;
        }

        public static Kind fromCode(byte code) {
            return switch (code) {
                case 0 -> PUT;
                case 1 -> PUT_UNCACHED;
                case 2 -> DELETE;
                case 3 -> DISCARD_RANGE;
                case 4 -> APPEND;
                default -> throw new IllegalArgumentException("code=" + code + " names no kind of row change");
            };
        }

        /** Returns the byte that identifies this kind in the log. */
        public byte getCode() {
            return code;
        }
    }
}
