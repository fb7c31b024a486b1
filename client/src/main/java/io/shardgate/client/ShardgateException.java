package io.shardgate.client;

/** A call failed. The subclass says whether a write may have been applied. */
public abstract sealed class ShardgateException extends RuntimeException
        permits NotAppliedException, OutcomeUnknownException {
    /** The client's error code when no router accepted the call or the connection in time. */
    public static final String UNAVAILABLE = "UNAVAILABLE";

    /** The client's error code at its limit of in-flight calls. */
    public static final String OVERLOADED = "OVERLOADED";

    /** The client's error code after {@link ShardgateClient#close}. */
    public static final String CLOSED = "CLOSED";

    /** The client's error code for a reply that its decoder refused. */
    public static final String BADREPLY = "BADREPLY";

    private static final long serialVersionUID = 1L;

    private final String errorCode;

    ShardgateException(String errorText) {
        super(errorText);
        errorCode = parseErrorCode(errorText);
    }

    /**
     * Does nothing during construction. The stack of an I/O thread says nothing about the call, and recording it costs more than
     * the rest of a refused call. A method that throws the exception to the application calls {@link #recordStackTrace}.
     */
    @Override
    public final synchronized Throwable fillInStackTrace() {
        return errorCode == null ? this : super.fillInStackTrace();
    }

    final ShardgateException recordStackTrace() {
        fillInStackTrace();
        return this;
    }

    /** Returns the first word of an error's text. */
    public static String parseErrorCode(String errorText) {
        int end = errorText.indexOf(' ');
        return end < 0 ? errorText : errorText.substring(0, end);
    }

    /** Returns a router's error prefix, such as {@code WRONGTYPE}, or one of this class's constants. */
    public final String getErrorCode() {
        return errorCode;
    }
}
