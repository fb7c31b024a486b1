package io.shardgate.cli.transfer;

import io.shardgate.cli.text.ProgressLine;
import io.shardgate.cli.text.Table;
import io.shardgate.commands.keyspace.KeyChange;
import io.shardgate.commands.keyspace.KeyHead;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The counts of a transfer. Each problem is printed at once, so that none has to be kept. Thread-safe. */
public final class TransferReport {
    /** A key that keeps changing on a followed server is reported again only after this many others. */
    private static final int MAX_REMEMBERED_COUNT = 10_000;

    private static final int MAX_MESSAGE_LENGTH = 500;

    /**
     * The totals of a run and of those that it resumes.
     *
     * @param keyCount the strings and hashes, without the expired ones
     * @param byteCount the size of the keys, field names and values
     * @param expiredCount the keys whose deadline had passed
     */
    public record Counts(long keyCount, long byteCount, long expiredCount, long problemCount) {}

    private final SequencedSet<String> recentMessages = new LinkedHashSet<>();
    private final Consumer<String> problemPrinter;
    private long keyCount;
    private long byteCount;
    private long expiredCount;
    private long problemCount;

    TransferReport(Consumer<String> problemPrinter) {
        this.problemPrinter = problemPrinter;
    }

    static boolean isExpired(KeyChange change) {
        return change.deadlineMillis() != KeyHead.NO_DEADLINE && change.deadlineMillis() <= System.currentTimeMillis();
    }

    /** Returns whether {@code change} replaces its key by a value, or by the first part of one. */
    static boolean beginsValue(KeyChange change) {
        return change instanceof KeyChange.StringValue
                || (change instanceof KeyChange.HashFields hash && hash.isWhole());
    }

    static long countBytes(KeyChange change) {
        return change.key().length
                + switch (change) {
                    case KeyChange.StringValue string -> string.value().length;
                    case KeyChange.HashFields hash ->
                        hash.fields().stream()
                                .mapToLong(field -> (long) field.name().length + field.value().length)
                                .sum();
                    case KeyChange.Deletion _, KeyChange.Deadline _ -> 0;
                };
    }

    static void printNotice(String text) {
        ProgressLine.TERMINAL.eraseLine();
        System.err.println(Table.escapeControlCharacters(text));
    }

    synchronized void addChange(KeyChange change) {
        byteCount += countBytes(change);
        if (beginsValue(change) && isExpired(change)) {
            expiredCount++;
        } else if (beginsValue(change)) {
            keyCount++;
        }
    }

    /** Corrects the counts for a key that was added with a deferred deadline. */
    synchronized void recountAsExpired() {
        keyCount = Math.max(0, keyCount - 1);
        expiredCount++;
    }

    /** {@code lineNumber} is 0 for a key of a server. */
    synchronized void addProblem(long lineNumber, byte @Nullable [] key, String reason) {
        String message = (lineNumber == 0 ? "" : "line " + lineNumber + ": ")
                + (key == null
                        ? ""
                        : "key=" + shortenText(KeyJson.formatBytes(key).toString()) + ": ")
                + shortenText(reason);
        if (recentMessages.add(message)) {
            problemCount++;
            problemPrinter.accept(message);
        }
        if (recentMessages.size() > MAX_REMEMBERED_COUNT) {
            recentMessages.removeFirst();
        }
    }

    synchronized void addCounts(Counts counts) {
        keyCount += counts.keyCount();
        byteCount += counts.byteCount();
        expiredCount += counts.expiredCount();
        problemCount += counts.problemCount();
    }

    synchronized Counts getCounts() {
        return new Counts(keyCount, byteCount, expiredCount, problemCount);
    }

    private static String shortenText(String text) {
        return text.length() <= MAX_MESSAGE_LENGTH ? text : text.substring(0, MAX_MESSAGE_LENGTH) + "...";
    }
}
