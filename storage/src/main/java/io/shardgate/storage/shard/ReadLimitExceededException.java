package io.shardgate.storage.shard;

/** Cancels a command on a worker thread, because it needs more memory or time than its {@link StoreView} allows. */
final class ReadLimitExceededException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ReadLimitExceededException() {
        super(null, null, false, false);
    }
}
