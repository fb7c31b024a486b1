package io.shardgate.storage.disk;

/** The space of the file system that holds a data directory. {@code freeBytes} is what this process may still use. */
public record VolumeSpace(long freeBytes, long totalBytes) {}
