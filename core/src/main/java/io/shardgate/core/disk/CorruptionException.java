package io.shardgate.core.disk;

/** The log or a state file is damaged. The process quarantines its files and restarts as a blank member. */
public final class CorruptionException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public CorruptionException(String message) {
        super(message);
    }

    public CorruptionException(String message, Throwable cause) {
        super(message, cause);
    }
}
