package io.shardgate.transport;

import io.shardgate.transport.security.SecuritySettings;

/**
 * The configuration of the connections between processes.
 *
 * @param sendBufferLimitBytes a send closes a connection that already holds more unsent data than this
 * @param retainedLimitBytes the heap that the unsent large messages of an event loop retain; further ones are copied out
 *     of it at once, which delays small ones
 */
public record TransportSettings(
        SecuritySettings security, IoBackend ioBackend, long sendBufferLimitBytes, long retainedLimitBytes) {
    public static final long DEFAULT_SEND_BUFFER_LIMIT_BYTES = 128L << 20;

    static final long MIN_RETAINED_LIMIT_BYTES = 24 << 20;

    public TransportSettings(SecuritySettings security, IoBackend ioBackend, long sendBufferLimitBytes) {
        this(
                security,
                ioBackend,
                sendBufferLimitBytes,
                Math.max(MIN_RETAINED_LIMIT_BYTES, Runtime.getRuntime().maxMemory() / 16));
    }

    public static TransportSettings createDefault(SecuritySettings security) {
        return new TransportSettings(security, IoBackend.detectDefault(), DEFAULT_SEND_BUFFER_LIMIT_BYTES);
    }
}
