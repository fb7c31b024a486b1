package io.shardgate.protocol.command;

/** A command names a pool that is not in the {@link PoolTable}, which may be outdated. It has no stack trace. */
public final class UnknownPoolException extends RuntimeException {
    public static final String REASON_PREFIX = "unknown pool ";

    private static final long serialVersionUID = 1;

    private final String reason;

    /** {@code reason} follows {@code ERR} in the reply if the table is current. */
    public UnknownPoolException(String reason) {
        super(reason, null, false, false);
        this.reason = reason;
    }

    @Override
    public String getMessage() {
        return reason;
    }
}
