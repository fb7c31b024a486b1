package io.shardgate.core.codec;

/**
 * The format levels that this build supports. A level names a set of messages and stored records. Two processes can
 * connect if their ranges overlap.
 */
public final class FormatLevels {
    /** The oldest level whose data this build reads. Format 1 is only read by the migration. */
    public static final int MIN_SUPPORTED = 2;

    /** The oldest level at which this build runs a cluster. An election raises a lower one, and every peer must support it. */
    public static final int MIN_RUNNING = 5;

    /** The newest level that this build can read and write. */
    public static final int MAX_SUPPORTED = 6;

    /** The first level at which a store may hold a large request record in parts. */
    public static final int SPLIT_REQUEST_RECORDS = 3;

    /** The first level at which a storage node stores each state file twice. An earlier release would update only one copy. */
    public static final int DUPLICATE_STATE_FILES = 4;

    /** The first level at which a metadata write waits for a majority of the coordinators. An earlier release would tell none. */
    public static final int WRITE_WITNESSES = 5;

    /** The first level at which every term that may replace entries skips their sequences. */
    public static final int UNIQUE_SEQUENCES = 4;

    /** The first level at which a target skips the sequences of the writes that may follow a handoff, and that it has not received. */
    public static final int UNIQUE_HANDOFF_SEQUENCES = 5;

    /** The first level at which a shard may be split. */
    public static final int SHARD_SPLITS = 4;

    /** The first level at which the balancer stores a split before it requests the switch. */
    public static final int SPLIT_SWITCHES = 5;

    /** The first level at which each side of a committed transaction keeps a receipt. */
    public static final int TRANSACTION_RECEIPTS = 5;

    /** The first level at which a large hash has a directory. An earlier release would not update it. */
    public static final int PAGE_DIRECTORIES = 6;

    /** The first level at which a log needs one write for each sync. */
    public static final int SINGLE_WRITE_LOG_SYNCS = 6;

    /** The first level at which a move may catch up by copying further table files. */
    public static final int FILE_CATCH_UP = 6;

    /** The first level at which a storage process may host several members. */
    public static final int SHARED_PROCESSES = 6;

    /** The first level at which two members compare the rows of each checkpoint of the backup. */
    public static final int CONFIRMED_CHECKPOINTS = 6;

    private FormatLevels() {}

    /** {@code subject} names what has {@code formatLevel}, for the error message. */
    public static void checkSupported(String subject, int formatLevel, int maxFormatLevel) {
        if (formatLevel > maxFormatLevel) {
            throw new UnsupportedFormatException(subject, formatLevel, maxFormatLevel);
        }
    }
}
