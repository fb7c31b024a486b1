package io.shardgate.commands.keyspace;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.row.Field;
import java.util.List;

/**
 * The sizes at which a write chooses another layout. Readers do not depend on them, so a simulation can use small ones.
 *
 * @param pageBytes the limit of the fields in a head or a page
 * @param chunkBytes the size of the rows of a long value
 * @param usesLevel6 whether a hash may get a {@link PageDirectory} and {@link ValueRows}
 */
public record LayoutLimits(int pageBytes, int chunkBytes, boolean usesLevel6) {
    public static final LayoutLimits DEFAULT = new LayoutLimits(16 << 10, 128 << 10);

    static final int MAX_HEAD_FIELDS = 64;
    /** A lookup searches the directory of a page linearly. */
    static final int MAX_PAGE_FIELDS = 256;

    public LayoutLimits(int pageBytes, int chunkBytes) {
        this(pageBytes, chunkBytes, false);
    }

    /** Returns these limits for a write at {@code formatLevel}. */
    public LayoutLimits withFormatLevel(int formatLevel) {
        return new LayoutLimits(pageBytes, chunkBytes, formatLevel >= FormatLevels.PAGE_DIRECTORIES);
    }

    /** Returns whether a new hash of {@code fields} may be stored in its head, which keeps their order. */
    public boolean fitsInHead(List<Field> fields) {
        return fields.size() <= MAX_HEAD_FIELDS
                && fields.stream()
                                .mapToLong(field -> (long) field.name().length + field.value().length)
                                .sum()
                        <= pageBytes;
    }

    /** A longer string is in chunks, so that {@code SCAN}, {@code DEL} and {@code SET} do not read it. */
    int getMaxInlineStringBytes() {
        return pageBytes / 4;
    }

    /** Returns the mean size of a page's fields from which it gets a {@link PageSummary}. */
    int getMinSummarizedFieldBytes() {
        return pageBytes / MAX_PAGE_FIELDS;
    }

    /** From this size on, the appends to a page and its folds would store a value about twice. */
    int getMinValueRowBytes() {
        return pageBytes / 32 * 3;
    }

    int getMaxPageValueBytes() {
        return pageBytes / 2;
    }
}
