package io.shardgate.core.disk;

/** The open file descriptors of the process, sockets included, and their limit. */
public record DescriptorUsage(long openCount, long limit) {}
