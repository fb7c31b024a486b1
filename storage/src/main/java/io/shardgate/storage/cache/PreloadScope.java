package io.shardgate.storage.cache;

import io.shardgate.core.row.RowTables;

/** The two parts of a hash tag's rows, which are preloaded separately. */
public enum PreloadScope {
    /** The heads and directories. They are all that most writes read, and a few percent of a large player. */
    HEADS,
    /** The pages and chunks. */
    PAGES;

    public static PreloadScope classifyRow(byte[] key) {
        return key[0] == RowTables.PAGES || key[0] == RowTables.CHUNKS ? PAGES : HEADS;
    }
}
