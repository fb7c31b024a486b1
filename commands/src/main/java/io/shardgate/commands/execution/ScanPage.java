package io.shardgate.commands.execution;

import io.shardgate.commands.keyspace.CommandBudget;
import io.shardgate.protocol.Limits;
import io.shardgate.protocol.command.ScanOptions;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects one reply of {@code SCAN} or {@code HSCAN}, with bounded work. A page ends only between two positions, so
 * names whose hashes collide are in one page, and a cursor neither skips nor repeats them.
 */
public final class ScanPage {
    public static final int MAX_EXAMINED_ROWS = 10_000;

    /** In bytes examined plus steps of the glob. */
    private static final long MAX_COST = 8 << 20;

    /** A step of the glob takes about as long as copying this many bytes. */
    private static final int GLOB_STEP_WORK_BYTES = 16;

    private final ScanOptions options;
    private final CommandBudget budget;
    private final @Nullable GlobPattern pattern;
    private final List<byte[]> elements = new ArrayList<>();
    private int examinedRowCount;
    private long cost;
    private long lastPosition;
    private long nextCursor;

    /** {@code endCursor} is replied if the scan reaches the end of its range. */
    ScanPage(ScanOptions options, long endCursor, CommandBudget budget) {
        this.budget = budget;
        this.options = options;
        pattern = options.pattern() == null ? null : new GlobPattern(options.pattern());
        nextCursor = endCursor;
    }

    /** Returns whether the next row belongs to this page. If not, {@code position} becomes the cursor. */
    boolean admitPosition(long position) {
        boolean isFull = examinedRowCount >= Math.min(options.count(), MAX_EXAMINED_ROWS) || cost >= MAX_COST;
        if (isFull && position != lastPosition) {
            nextCursor = position;
            return false;
        }
        examinedRowCount++;
        lastPosition = position;
        return true;
    }

    /** Counts the bytes that were read for the admitted row, besides its name. */
    void addCost(int byteCount) {
        cost += byteCount;
    }

    /** Excludes the admitted row from {@code COUNT}. */
    void skipRow() {
        examinedRowCount--;
        cost += Limits.ROW_OVERHEAD_BYTES;
    }

    /** Adds a key or field if it matches the pattern. {@code value} is null for a key. */
    void addEntry(byte[] name, byte @Nullable [] value) {
        cost += name.length + (value == null ? 0 : value.length);
        if (pattern == null || pattern.matchesName(name, this::addGlobSteps)) {
            elements.add(name);
            if (value != null && options.hasValues()) {
                elements.add(value);
            }
        }
    }

    int getElementCount() {
        return elements.size();
    }

    void writeReply(Reply reply) {
        reply.getWriter()
                .writeArrayHeader(2)
                .writeBulkString(Long.toUnsignedString(nextCursor))
                .writeArrayHeader(elements.size());
        elements.forEach(reply::writeValue);
    }

    private void addGlobSteps(int stepCount) {
        addCost(stepCount);
        budget.addWork(GLOB_STEP_WORK_BYTES * stepCount);
    }
}
