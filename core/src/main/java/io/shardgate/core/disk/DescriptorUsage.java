package io.shardgate.core.disk;

/**
 * The open file descriptors of the process, sockets included, and their limit.
 *
 * @param pendingCount what the incoming copies, including the refused ones, would hold once they are installed
 */
public record DescriptorUsage(long openCount, long limit, long pendingCount) {}
