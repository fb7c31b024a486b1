package io.shardgate.core.codec;

/** Stops a process whose release is older than its data or its cluster. The data is intact. */
public final class UnsupportedFormatException extends RuntimeException {
    private static final long serialVersionUID = 1;

    UnsupportedFormatException(String subject, int formatLevel, int maxFormatLevel) {
        super(subject + " has formatLevel=" + formatLevel + ", but this release supports only up to formatLevel="
                + maxFormatLevel + "; start a later release, and keep the data directory");
    }
}
