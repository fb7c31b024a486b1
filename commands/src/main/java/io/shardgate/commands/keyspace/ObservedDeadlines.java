package io.shardgate.commands.keyspace;

import java.util.ArrayList;
import java.util.List;

/** The keys with a deadline that one read has examined. Its result must not be sent once one of them has expired. */
public final class ObservedDeadlines {
    private record KeyDeadline(byte[] key, long deadlineMillis) {}

    private final List<KeyDeadline> deadlines = new ArrayList<>(1);
    private final boolean hasGroupTime;
    private boolean dependsOnTime;

    ObservedDeadlines(ExecutionContext context) {
        hasGroupTime = context.hasTime();
    }

    public List<byte[]> listExpiredKeys(long timeMillis) {
        List<byte[]> keys = new ArrayList<>();
        for (KeyDeadline deadline : deadlines) {
            if (deadline.deadlineMillis < timeMillis) {
                keys.add(deadline.key);
            }
        }
        return keys;
    }

    /** Returns whether the reply has the remaining time of a key. */
    public boolean dependsOnTime() {
        return dependsOnTime;
    }

    /** Returns whether the reply is invalid, because only a primary can compute it. */
    public boolean lacksGroupTime() {
        return dependsOnTime && !hasGroupTime;
    }

    void addKey(KeyEntry entry) {
        deadlines.add(new KeyDeadline(entry.key(), entry.getDeadlineMillis()));
    }

    void recordTimeUse() {
        dependsOnTime = true;
    }
}
