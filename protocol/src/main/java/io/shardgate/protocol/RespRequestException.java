package io.shardgate.protocol;

import java.util.List;

/** A request frame is malformed or too large. The message is the error reply. */
public final class RespRequestException extends Exception {
    private static final long serialVersionUID = 1L;

    private final String errorText;
    private final boolean isFatal;
    private final boolean isDiscarding;
    private final boolean isRepeated;
    private final transient List<byte[]> leadingArguments;

    RespRequestException(String errorText, boolean isFatal) {
        this(errorText, isFatal, false, false, List.of());
    }

    RespRequestException(
            String errorText,
            boolean isFatal,
            boolean isDiscarding,
            boolean isRepeated,
            List<byte[]> leadingArguments) {
        super(errorText, null, false, false);
        this.errorText = errorText;
        this.isFatal = isFatal;
        this.isDiscarding = isDiscarding;
        this.isRepeated = isRepeated;
        this.leadingArguments = leadingArguments;
    }

    static RespRequestException createProtocolError(String description) {
        return new RespRequestException("ERR Protocol error: " + description, true);
    }

    @Override
    public String getMessage() {
        return errorText;
    }

    /** Returns the first arguments of a discarded frame, which identify its command and slot. */
    public List<byte[]> getLeadingArguments() {
        return leadingArguments;
    }

    /**
     * Returns true if the frame is malformed or not worth reading to its end. Otherwise, and if {@link #isDiscarding}, the
     * parser discards the rest of it.
     */
    public boolean isFatal() {
        return isFatal;
    }

    /** Returns whether the parser can continue after the frame. */
    public boolean isDiscarding() {
        return isDiscarding;
    }

    /** Returns whether the frame was already being discarded, so that an earlier error is its reply. */
    public boolean isRepeated() {
        return isRepeated;
    }
}
