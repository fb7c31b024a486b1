package io.shardgate.commands.keyspace;

import java.util.ArrayList;
import java.util.List;

/** The keys with a deadline that one read has examined. Its result must not be sent once one of them has expired. */
public final class ObservedDeadlines {
    private record KeyDeadline(byte[] key, long deadlineMillis, boolean isLocked) {}

    private final List<KeyDeadline> deadlines = new ArrayList<>(1);
    private final boolean hasGroupTime;
    private boolean dependsOnTime;

    ObservedDeadlines(ExecutionContext context) {
        hasGroupTime = context.hasTime();
    }

    /** Omits the locked keys, which do not expire before their transactions end. */
    public List<byte[]> listExpiredKeys(long timeMillis) {
        List<byte[]> keys = new ArrayList<>();
        for (KeyDeadline deadline : deadlines) {
            if (deadline.deadlineMillis < timeMillis && !deadline.isLocked) {
                keys.add(deadline.key);
            }
        }
        return keys;
    }

    /** Returns whether only a lock keeps a key from expiring. */
    public boolean hasOverdueLockedKey(long timeMillis) {
        for (KeyDeadline deadline : deadlines) {
            if (deadline.deadlineMillis < timeMillis && deadline.isLocked) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the reply has the remaining time of a key. */
    public boolean dependsOnTime() {
        return dependsOnTime;
    }

    /** Returns whether the reply is invalid, because only a primary can compute it. */
    public boolean lacksGroupTime() {
        return dependsOnTime && !hasGroupTime;
    }

    void addKey(KeyEntry entry, boolean isLocked) {
        deadlines.add(new KeyDeadline(entry.key(), entry.getDeadlineMillis(), isLocked));
    }

    void recordTimeUse() {
        dependsOnTime = true;
    }
}
