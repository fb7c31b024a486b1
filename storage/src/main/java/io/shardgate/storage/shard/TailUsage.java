package io.shardgate.storage.shard;

import io.shardgate.storage.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/** The size of the tails of all replicas of a node, which share one limit. */
final class TailUsage {
    private final NodeContext context;
    private long usedBytes;
    private @Nullable Runnable spaceListener;

    TailUsage(NodeContext context) {
        this.context = context;
    }

    long getUsedBytes() {
        return usedBytes;
    }

    boolean isAbove(double fractionOfLimit) {
        return usedBytes > context.settings().tailBytes() * fractionOfLimit;
    }

    void awaitSpace(Runnable listener) {
        spaceListener = listener;
    }

    void addBytes(long byteCount) {
        usedBytes += byteCount;
        if (spaceListener != null && !isAbove(1)) {
            context.environment().scheduleTask(0, spaceListener);
            spaceListener = null;
        }
    }
}
