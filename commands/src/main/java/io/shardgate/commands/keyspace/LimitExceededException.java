package io.shardgate.commands.keyspace;

/** Fails the whole command. It is not a {@code CommandException}, which fails only a step of {@code EXEC}. */
public final class LimitExceededException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** {@code errorText} starts with {@code TOOLARGE}. */
    LimitExceededException(String errorText) {
        super(errorText, null, false, false);
    }
}
