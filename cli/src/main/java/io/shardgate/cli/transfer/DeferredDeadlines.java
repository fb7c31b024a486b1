package io.shardgate.cli.transfer;

import static io.shardgate.cli.transfer.RespSocket.createCommand;

import io.shardgate.commands.keyspace.KeyChange;
import io.shardgate.commands.keyspace.KeyHead;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * No key of a file expires before its last line is applied, because a later line may extend a deadline that has passed. Each
 * deadline is written with an offset, and listed in {@code deadlineFile}. The cluster then holds each key's last deadline, which
 * {@link Activator} recognizes in that list, so neither step keeps keys in memory.
 */
record DeferredDeadlines(KeySink cluster, KeySink deadlineFile) implements KeySink {
    /** About 35,000 years. */
    private static final long OFFSET_MILLIS = 1L << 50;

    @Override
    public void acceptChange(KeyChange change, long lineNumber) throws IOException {
        if (change.deadlineMillis() == KeyHead.NO_DEADLINE
                || change.deadlineMillis() >= OFFSET_MILLIS
                || KeyWriter.findExceededLimit(change) != null) {
            cluster.acceptChange(change, lineNumber);
            return;
        }
        deadlineFile.acceptChange(new KeyChange.Deadline(change.key(), change.deadlineMillis()), lineNumber);
        long deferredMillis = change.deadlineMillis() + OFFSET_MILLIS;
        cluster.acceptChange(
                switch (change) {
                    case KeyChange.StringValue string ->
                        new KeyChange.StringValue(string.key(), string.value(), deferredMillis);
                    case KeyChange.HashFields hash ->
                        new KeyChange.HashFields(hash.key(), hash.isWhole(), hash.fields(), deferredMillis);
                    case KeyChange.Deadline _ -> new KeyChange.Deadline(change.key(), deferredMillis);
                    case KeyChange.Deletion _ -> change;
                },
                lineNumber);
    }

    @Override
    public long flushChanges() throws IOException {
        long _ = cluster.flushChanges();
        return deadlineFile.flushChanges();
    }

    /** Removes the offset from each listed deadline that its key still has. */
    record Activator(ServerConnection connection, ClusterWriter writer, TransferReport report)
            implements ClusterSink.BatchHandler {
        @Override
        public void handleBatch(List<ClusterSink.Item> items) throws IOException {
            List<@Nullable Object> storedDeadlines = connection.executeCommands(items.stream()
                    .map(item -> createCommand("PEXPIRETIME", item.change().key()))
                    .toList());
            // A key of an unknown pool gets an error here too, and its line was reported.
            List<KeyChange> changes = IntStream.range(0, items.size())
                    .filter(index -> KeyWriter.findKeyError(storedDeadlines.get(index)) == null
                            && connection.castReply(storedDeadlines.get(index), Long.class)
                                    == items.get(index).change().deadlineMillis() + OFFSET_MILLIS)
                    .mapToObj(index -> items.get(index).change())
                    .toList();
            // The conditions spare a key that a client has persisted meanwhile, and count a repeated entry once.
            List<@Nullable Object> replies = writer.executeWrites(changes.stream()
                    .map(change -> new ClusterWriter.Write(
                            change.key(),
                            createCommand("PEXPIREAT", change.key(), change.deadlineMillis(), "XX", "LT")))
                    .toList());
            for (int index = 0; index < changes.size(); index++) {
                if (connection.castReply(replies.get(index), Long.class) == 1
                        && TransferReport.isExpired(changes.get(index))) {
                    report.recountAsExpired();
                }
            }
        }
    }
}
