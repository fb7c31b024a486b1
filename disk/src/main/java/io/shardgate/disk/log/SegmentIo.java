package io.shardgate.disk.log;

import io.shardgate.core.file.DurableFiles;
import io.shardgate.disk.file.DirectIo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The system calls on segment files, always in whole blocks. Tests override them to inject failures. */
class SegmentIo {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentIo.class);

    private final DirectIo directIo;
    private Runnable openListener = () -> {};

    SegmentIo(boolean isDirect) {
        directIo = new DirectIo(isDirect);
    }

    /** Uses O_DIRECT if the file system of {@code directory} supports it. */
    static SegmentIo createForDirectory(Path directory) throws IOException {
        return new SegmentIo(DirectIo.detectSupport(directory).isSupported());
    }

    long getNanoTime() {
        return System.nanoTime();
    }

    boolean isDirect() {
        return directIo.isSupported();
    }

    FileChannel openFile(Path path, StandardOpenOption mode) throws IOException {
        openListener.run();
        return directIo.openFile(path, mode);
    }

    /** Must precede the first use by another thread. */
    void setOpenListener(Runnable listener) {
        openListener = listener;
    }

    void writeBlocks(FileChannel channel, ByteBuffer blocks, long offset) throws IOException {
        DurableFiles.writeFully(channel, blocks, offset);
    }

    /** Reads into the cleared buffer {@code blocks}. {@code channel} is of {@code path}. */
    void readBlocks(FileChannel channel, Path path, ByteBuffer blocks, long offset) throws IOException {
        channel.read(blocks, offset);
    }

    /** Durably replaces blocks that are damaged or lack a batch. */
    void restoreBlock(Path path, ByteBuffer block, long offset) throws IOException {
        LOGGER.info("restoring a block from its copy: segment={} offset={}", path, offset);
        try (FileChannel output = openFile(path, StandardOpenOption.WRITE)) {
            writeBlocks(output, block, offset);
            syncFile(output);
        }
    }

    void syncPath(Path path) throws IOException {
        try (FileChannel channel = openFile(path, StandardOpenOption.WRITE)) {
            syncFile(channel);
        }
    }

    /** Calls fdatasync. */
    void syncFile(FileChannel channel) throws IOException {
        channel.force(false);
    }
}
