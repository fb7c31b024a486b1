package io.shardgate.transport;

import java.io.IOException;

/** The two ends of a connection disagree on the protocol, its version, a secret or the identity of the server. */
public final class HandshakeException extends IOException {
    private static final long serialVersionUID = 1;

    HandshakeException(String message) {
        super(message);
    }
}
