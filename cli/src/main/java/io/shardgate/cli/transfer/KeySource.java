package io.shardgate.cli.transfer;

import io.shardgate.commands.keyspace.KeyChange;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Keys in a fixed order. Reading from a position yields everything that was not yielded before that position was reported. */
interface KeySource {
    /**
     * A point from which reading can resume.
     *
     * @param offset a byte offset or a cursor
     * @param itemCount the number of lines or keys before it
     */
    record Position(long offset, long itemCount) {
        static final Position START = new Position(0, 0);
    }

    interface Listener {
        /** {@code lineNumber} is 0 for a key of a server. */
        void acceptChange(KeyChange change, long lineNumber) throws IOException;

        void acceptPosition(Position position) throws IOException;
    }

    /** Returns a text that differs whenever earlier positions have become invalid, or null if the source cannot resume. */
    @Nullable
    String readIdentity() throws IOException;

    /** Returns the part that was read, from 0 to 1, or a negative number if that is unknown. */
    double estimateProgress() throws IOException;

    void readKeys(Position start, Listener listener) throws IOException;
}
