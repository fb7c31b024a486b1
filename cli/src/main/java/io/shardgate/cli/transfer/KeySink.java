package io.shardgate.cli.transfer;

import io.shardgate.commands.keyspace.KeyChange;
import java.io.IOException;

/** The destination of a transfer. The changes of one key take effect in their order. */
interface KeySink {
    void acceptChange(KeyChange change, long lineNumber) throws IOException;

    /** Returns once every accepted change is durable or reported. The result is the size of the file that it writes, or 0. */
    long flushChanges() throws IOException;
}
