package io.shardgate.commands.keyspace;

import io.shardgate.core.row.FieldRecord;

/** What the limits of a page apply to. */
record PageSize(int bodyBytes, int fieldCount) {
    PageSize(FieldRecord page) {
        this(page.getBodyBytes(), page.getFieldCount());
    }

    PageSize addSize(PageSize other) {
        return new PageSize(bodyBytes + other.bodyBytes, fieldCount + other.fieldCount);
    }

    /** Returns whether {@code copyCount} times this size fits in one page. */
    boolean fitsInPage(LayoutLimits limits, long copyCount) {
        return copyCount * bodyBytes <= limits.pageBytes() && copyCount * fieldCount <= LayoutLimits.MAX_PAGE_FIELDS;
    }
}
