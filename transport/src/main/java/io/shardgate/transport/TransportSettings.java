package io.shardgate.transport;

import io.shardgate.transport.security.SecuritySettings;

/**
 * The configuration of the connections between processes.
 *
 * @param sendBufferLimitBytes a send closes a connection that already holds more unsent data than this
 */
public record TransportSettings(SecuritySettings security, IoBackend ioBackend, long sendBufferLimitBytes) {
    public static final long DEFAULT_SEND_BUFFER_LIMIT_BYTES = 128L << 20;

    public static TransportSettings createDefault(SecuritySettings security) {
        return new TransportSettings(security, IoBackend.detectDefault(), DEFAULT_SEND_BUFFER_LIMIT_BYTES);
    }
}
