package io.shardgate.disk.transfer;

import io.shardgate.core.message.TransferMessage.CheckpointFile;

/** The progress of one file of a copy. It outlives a change of the sender. */
final class ReceivedFile {
    final CheckpointFile description;

    /** The length of the written prefix. It reaches the file's size only when the file is durable. */
    volatile long writtenBytes;

    volatile boolean isVerified;

    /** The content must be neither kept nor relayed, as after a failed write or verification. */
    volatile boolean isRejected;

    ReceivedFile(CheckpointFile description) {
        this.description = description;
    }

    boolean isWritten() {
        return writtenBytes == description.byteCount();
    }
}
