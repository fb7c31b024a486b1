package io.shardgate.core.disk;

/** A checkpoint could not be created, for example because hard links are refused. Its store stays usable. */
public final class CheckpointFailedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public CheckpointFailedException(String message) {
        super(message);
    }

    public CheckpointFailedException(String message, Throwable cause) {
        super(message, cause);
    }
}
