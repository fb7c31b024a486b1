package io.shardgate.cli.transfer;

import io.shardgate.commands.keyspace.KeyChange;
import java.io.IOException;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The keys of Redis, Valkey or a cluster. It yields each key that exists for the whole scan, as it is at some time during it. */
final class ServerSource implements KeySource {
    private final ServerConnection connection;
    private final ServerReader reader;
    private final int database;
    private final Map<String, String> info;
    private final String initialSwapCount;
    private @Nullable ServerReader destinationReader;
    private long scannedCount;

    ServerSource(ServerConnection connection, int database, TransferReport report) throws IOException {
        this.connection = connection;
        this.database = database;
        reader = new ServerReader(connection, report);
        info = connection.readInfo("default");
        initialSwapCount = readSwapCount();
    }

    /** Makes {@link #readKeys} begin with a deletion of each key that the destination has and this server lacks. */
    void includeMissingKeys(ServerReader destinationReader) {
        this.destinationReader = destinationReader;
    }

    /** {@code SWAPDB} invalidates no key and no cursor, so only its call count shows it. */
    void checkDatabaseNotSwapped() throws IOException {
        if (!readSwapCount().equals(initialSwapCount)) {
            throw new IOException(
                    "the source has run SWAPDB, or has reset its count; repeat the command with --delete-missing");
        }
    }

    ServerReader getReader() {
        return reader;
    }

    /** Returns the reply of {@code INFO} from before the first read. */
    Map<String, String> getInfo() {
        return info;
    }

    /**
     * A restart of Redis changes its cursors. After a write, the keys that were copied may be outdated. A full resynchronization
     * counts as no change, so only the position in the replication stream shows it.
     */
    @Override
    public @Nullable String readIdentity() {
        if (!Stream.of("run_id", "rdb_changes_since_last_save", "rdb_last_save_time")
                .allMatch(info::containsKey)) {
            return null;
        }
        return Stream.of(
                        "run_id",
                        "rdb_changes_since_last_save",
                        "rdb_last_save_time",
                        "rdb_saves",
                        "master_replid",
                        ServerIdentity.isReplica(info) ? "master_repl_offset" : "role")
                .map(info::get)
                .collect(Collectors.joining(" ", "", " db" + database));
    }

    @Override
    public double estimateProgress() {
        String keyCount = info.getOrDefault("db" + database, "").replaceFirst("^keys=([0-9]+),.*|.*", "$1");
        return keyCount.isEmpty() ? -1 : scannedCount / Math.max(1, Double.parseDouble(keyCount));
    }

    @Override
    public void readKeys(Position start, Listener listener) throws IOException {
        scannedCount = start.itemCount();
        if (destinationReader != null) {
            readMissingKeys(destinationReader, start, listener);
        }
        long cursor = start.offset();
        while (true) {
            ServerReader.Page page = reader.scanKeys(cursor);
            reader.readKeys(page.elements(), listener);
            scannedCount += page.elements().size();
            cursor = page.nextCursor();
            if (cursor == 0) {
                checkDatabaseNotSwapped();
                return;
            }
            listener.acceptPosition(new Position(cursor, scannedCount));
        }
    }

    private String readSwapCount() throws IOException {
        return connection
                .readInfo("commandstats")
                .getOrDefault("cmdstat_swapdb", "calls=0")
                .split(",", 2)[0];
    }

    private void readMissingKeys(ServerReader destination, Position start, Listener listener) throws IOException {
        long cursor = 0;
        do {
            ServerReader.Page page = destination.scanKeys(cursor);
            for (byte[] key : reader.listAbsentKeys(page.elements())) {
                listener.acceptChange(new KeyChange.Deletion(key), 0);
            }
            listener.acceptPosition(start);
            cursor = page.nextCursor();
        } while (cursor != 0);
    }
}
