package io.shardgate.disk.log;

/**
 * Segments grow from {@code initialBytes} to {@code maxBytes}, so that an idle node starts fast and uses little disk.
 *
 * @param scannedBytes the size of the newest segments that recovery reads even if they have a summary
 */
public record SegmentSizes(long initialBytes, long maxBytes, long scannedBytes) {
    public static final SegmentSizes DEFAULT = new SegmentSizes(256 << 10, 16 << 20);

    public SegmentSizes(long initialBytes, long maxBytes) {
        this(initialBytes, maxBytes, 64 << 20);
    }
}
