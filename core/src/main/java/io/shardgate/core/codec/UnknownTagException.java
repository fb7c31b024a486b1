package io.shardgate.core.codec;

/** The input names a record type or an enum constant that this release does not have. */
public final class UnknownTagException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    UnknownTagException(Class<?> type, int tag) {
        super("tag=" + tag + " names no " + type.getSimpleName()
                + " of this release, which supports format levels up to " + FormatLevels.MAX_SUPPORTED);
    }
}
