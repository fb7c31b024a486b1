package io.shardgate.core.row;

/** A {@link RecordReader} ends a command that needs more time than any of its attempts gets. The command's reply is an error. */
public final class TimeLimitExceededException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** {@code errorText} starts with {@code TOOLARGE}. */
    public TimeLimitExceededException(String errorText) {
        super(errorText, null, false, false);
    }
}
