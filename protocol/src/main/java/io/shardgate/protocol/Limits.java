package io.shardgate.protocol;

/** The size limits of the client protocol. */
public final class Limits {
    /** Applies to a key and to a field name. */
    public static final int MAX_NAME_BYTES = 4 << 10;

    public static final int MAX_VALUE_BYTES = 8 << 20;
    public static final int MAX_REQUEST_BYTES = 16 << 20;
    public static final int MAX_INLINE_REQUEST_BYTES = 64 << 10;
    public static final int MAX_REPLY_BYTES = 64 << 20;

    /** The changed rows of one write plus its reply, which is logged with them. It bounds a log entry. */
    public static final int MAX_WRITE_BYTES = 32 << 20;

    /** A primary holds all rows that a write examines in memory at once. */
    public static final int MAX_WRITE_EXAMINED_BYTES = 64 << 20;

    public static final int MAX_READ_EXAMINED_BYTES = 1 << 30;

    /** What each changed or examined row counts in addition to its key and value. */
    public static final int ROW_OVERHEAD_BYTES = 128;

    /** What each changed field counts in addition to its name and value. */
    public static final int FIELD_OVERHEAD_BYTES = ROW_OVERHEAD_BYTES + 14;

    /** Listing all fields of a larger hash would outlast the request timeout, and the client would retry forever. */
    public static final int MAX_LISTED_FIELDS = 1_000_000;

    public static final int MAX_TXN_STEPS = 10_000;
    public static final int MAX_TXN_SLOTS = 16;

    /** A {@code TOKENMERGE} runs on the router's event loop. */
    public static final int MAX_MERGED_TOKEN_COUNT = 256;

    /** The arguments of one slot in a transaction on several. An intent stores them, and every member keeps it in memory. */
    public static final int MAX_TXN_PART_BYTES = 32 << 10;

    /** The reply of one slot in a transaction on several, if a router has to keep it between two phases. */
    public static final int MAX_TXN_PART_REPLY_BYTES = 1 << 20;

    public static final int MAX_REQUEST_ID_BYTES = 128;

    public static final String REPLY_TOO_LARGE_ERROR =
            "TOOLARGE reply exceeds the limit of " + MAX_REPLY_BYTES + " bytes; use HSCAN or read fewer keys";

    public static final String WRITE_TOO_LARGE_ERROR =
            "TOOLARGE the changes and the reply of a write exceed the limit of " + MAX_WRITE_BYTES
                    + " bytes; split the write, or read outside it";

    private Limits() {}

    /** Returns an error text such as {@code TOOLARGE key of 5000 bytes exceeds the limit of 4096 bytes}. */
    public static String formatSizeError(String subject, long actualBytes, long limitBytes) {
        return "TOOLARGE " + subject + " of " + actualBytes + " bytes exceeds the limit of " + limitBytes + " bytes";
    }
}
