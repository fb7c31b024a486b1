package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.SECOND;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.MessageCodec;
import java.util.ArrayList;
import java.util.List;

/** Collects copies of a moving shard's writes on the source, for the {@link TargetWarmUp}. */
final class RequestSampler {
    /** Interpreted code and a cold cache carry this rate without a queue, so a slower shard does not wait for the warm-up. */
    private static final int MIN_HOT_WRITES_PER_SECOND = 1_000;

    /** These limits apply to one tick of the move. */
    private static final int MAX_SAMPLE_COUNT = 256;

    private static final int MAX_SAMPLE_BYTES = 256 << 10;

    private final long startNanos;
    private List<byte[]> samples = new ArrayList<>();
    private long sampleBytes;
    private long writeCount;
    private boolean isEnabled;

    RequestSampler(long nowNanos) {
        startNanos = nowNanos;
    }

    void setEnabled(boolean isEnabled) {
        this.isEnabled = isEnabled;
    }

    void recordWrite(DataRequest request) {
        writeCount++;
        if (isEnabled && samples.size() < MAX_SAMPLE_COUNT && sampleBytes < MAX_SAMPLE_BYTES) {
            samples.add(ByteBufUtil.getBytes(MessageCodec.writeMessage(Unpooled.buffer(), request)));
            sampleBytes += samples.getLast().length;
        }
    }

    boolean isShardHot(long nowNanos) {
        return (double) writeCount * SECOND > (double) MIN_HOT_WRITES_PER_SECOND * (nowNanos - startNanos);
    }

    List<byte[]> pollSamples() {
        List<byte[]> polledSamples = samples;
        samples = new ArrayList<>();
        sampleBytes = 0;
        return polledSamples;
    }
}
