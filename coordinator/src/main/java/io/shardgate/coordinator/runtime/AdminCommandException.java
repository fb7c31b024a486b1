package io.shardgate.coordinator.runtime;

/** Ends an administrative command with a failure that the operator sees. */
public final class AdminCommandException extends Exception {
    private static final long serialVersionUID = 1;

    public AdminCommandException(String reason) {
        super(reason, null, false, false);
    }
}
