package io.shardgate.core.row;

import io.shardgate.protocol.command.ScanCursors;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The tables of a shard. The first byte of a row's key names its table, and docs/internals/rows.md gives the rest. The
 * <em>tag prefix</em> of a key is its slot and 16 bits of the hash of its hash tag.
 */
public final class RowTables {
    /**
     * It comes first and ascends with the creation of hashes. So the files that a bulk load flushes start after the earlier
     * pages, and their compaction does not rewrite those.
     */
    public static final byte PAGES = '@';

    /** It comes next and ascends with time, so old records are not rewritten either while no page changes. */
    public static final byte EXPIRING_REQUESTS = 'A';

    public static final byte FORMAT_1_BODIES = 'B';
    public static final byte DELETIONS = 'D';
    public static final byte DEADLINES = 'E';
    public static final byte FORMAT_1_FIELDS = 'F';
    public static final byte ERASED_TAGS = 'G';
    public static final byte HEADS = 'H';

    /** The summaries of pages, which let a write append to a page without reading it. */
    public static final byte DIRECTORIES = 'I';

    public static final byte CHUNKS = 'J';
    public static final byte FORMAT_1_HEADS = 'K';
    /** Its changes describe a write to readers of the log. No store holds them. */
    public static final byte ANNOTATIONS = 'N';

    public static final byte PERMANENT_REQUESTS = 'P';
    /** Each change of its only row makes a store rewrite its files without their deleted rows. */
    public static final byte PURGE_REQUEST = 'Q';

    public static final byte RETENTION = 'R';
    public static final byte TRIM_PROGRESS = 'S';
    public static final byte UNREFERENCED_CHUNKS = 'T';

    /** The intents and decisions of transactions on several slots. */
    public static final byte TRANSACTIONS = 'X';

    /** What the parts of committed transactions leave behind. It follows the decisions, which become receipts. */
    public static final byte RECEIPTS = 'Y';

    private RowTables() {}

    /** Returns whether the row is in the format of {@link FieldRows}. */
    public static boolean hasFields(byte[] key) {
        return key[0] == HEADS || key[0] == PAGES || key[0] == DIRECTORIES;
    }

    /** Returns whether the row is part of a value that a head names. Such a row changes only together with that head. */
    public static boolean isObjectRow(byte[] key) {
        return key[0] == PAGES || key[0] == DIRECTORIES || key[0] == CHUNKS;
    }

    public static boolean isRequestRecord(byte[] key) {
        return key[0] == EXPIRING_REQUESTS || key[0] == PERMANENT_REQUESTS;
    }

    public static boolean hasTagPrefix(byte[] key) {
        return key[0] == HEADS || isObjectRow(key);
    }

    /** Requires {@link #hasTagPrefix}. */
    public static int getTagPrefix(byte[] key) {
        return ByteBuffer.wrap(key).getInt(key[0] == HEADS ? 1 : RowReader.SCAN_PREFIX_BYTES);
    }

    /** Requires {@link #hasTagPrefix}. */
    public static int getSlot(byte[] key) {
        return ScanCursors.getSlot((long) getTagPrefix(key) << Integer.SIZE);
    }

    /** Returns the smallest key of {@code table}. */
    public static byte[] createStartKey(byte table) {
        return new byte[] {table};
    }

    /** Returns the exclusive end of the keys of {@code table}. */
    public static byte[] createEndKey(byte table) {
        return new byte[] {(byte) (table + 1)};
    }

    /** Returns {@code prefix} followed by {@code number}, such as the node of a page or the index of a chunk. */
    public static byte[] extendKey(byte[] prefix, long number) {
        byte[] key = Arrays.copyOf(prefix, prefix.length + RowNumbers.getEncodedLength(number));
        RowNumbers.writeNumber(ByteBuffer.wrap(key).position(prefix.length), number);
        return key;
    }

    /** Returns the smallest key above {@code key}. */
    public static byte[] createSuccessor(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    /** Returns the exclusive end of the keys that continue {@code prefix} with a byte below 0xFF. */
    public static byte[] createPrefixEnd(byte[] prefix) {
        byte[] endKey = createSuccessor(prefix);
        endKey[prefix.length] = -1;
        return endKey;
    }
}
