package io.shardgate.cli.text;

/** An expected failure of a command. The user sees its message without a stack trace. */
public final class CliException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public CliException(String message) {
        super(message);
    }

    public CliException(String message, Throwable cause) {
        super(message, cause);
    }
}
