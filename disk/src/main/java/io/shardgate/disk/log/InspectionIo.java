package io.shardgate.disk.log;

import io.shardgate.core.disk.CorruptionException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Keeps restored blocks in memory, so that a reader sees the files as a start would, and no file changes. */
final class InspectionIo extends SegmentIo {
    private record RestoredBlock(Path path, long offset, byte[] bytes) {}

    private final List<RestoredBlock> restoredBlocks = new CopyOnWriteArrayList<>();

    InspectionIo() {
        super(false);
    }

    @Override
    void readBlocks(FileChannel channel, Path path, ByteBuffer blocks, long offset) throws IOException {
        super.readBlocks(channel, path, blocks, offset);
        for (RestoredBlock block : restoredBlocks) {
            if (block.path().equals(path)) {
                SegmentReader.overlayBytes(blocks, offset, block.bytes(), block.offset());
            }
        }
    }

    @Override
    void syncPath(Path path) {}

    /** A start extends a file that ends within its last batch, which was then torn. In a copy, that batch may have been synced. */
    @Override
    void restoreBlock(Path path, ByteBuffer block, long offset) throws IOException {
        byte[] bytes = new byte[block.remaining()];
        block.get(bytes);
        if (Files.size(path) < offset + bytes.length) {
            throw new CorruptionException("segment=" + path + " is truncated: it lacks the block at offset=" + offset);
        }
        restoredBlocks.add(new RestoredBlock(path, offset, bytes));
    }
}
