package io.shardgate.core.clock;

import io.shardgate.core.topology.ClockError;
import java.util.List;

/**
 * The clocks that were wrong when a primary last compared all three of its group. It sends them to its followers, so that they outlast its
 * term. They last only as long as a process, whose clock may differ after a restart. Not thread-safe.
 */
public final class OutvotedClocks {
    private List<ClockError> errors = List.of();

    public List<ClockError> getErrors() {
        return errors;
    }

    public void setErrors(List<ClockError> errors) {
        this.errors = List.copyOf(errors);
    }

    /** Returns 0 unless the clock of {@code nodeId} was outvoted. */
    public long getErrorMillis(String nodeId) {
        for (ClockError error : errors) {
            if (error.nodeId().equals(nodeId)) {
                return error.errorMillis();
            }
        }
        return 0;
    }
}
