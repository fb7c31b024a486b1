package io.shardgate.disk.log;

/** Segments grow from {@code initialBytes} to {@code maxBytes}, so that an idle node starts fast and uses little disk. */
public record SegmentSizes(long initialBytes, long maxBytes) {
    public static final SegmentSizes DEFAULT = new SegmentSizes(256 << 10, 16 << 20);
}
