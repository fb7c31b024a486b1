package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.Unpooled;
import io.shardgate.core.message.DataMessage;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.MessageCodec;
import io.shardgate.core.message.MoveMessage.RequestSamples;
import io.shardgate.core.runtime.Peer;
import io.shardgate.protocol.RequestIds;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Has the target's primary execute copies of the shard's writes until their latency is steady, so that the first writes
 * after the switch find compiled code and cached rows. See journal/target-warm-up.md.
 */
final class TargetWarmUp {
    private static final int CLIENT_COUNT = 8;

    /** Leaves two thirds of the event loop to the group's own requests, however slow the code is. */
    private static final int PAUSE_TO_LATENCY_RATIO = 2;

    private static final long MIN_PAUSE_NANOS = MILLISECOND / 2;
    private static final int MAX_QUEUED_SAMPLE_COUNT = 512;

    /** Each execution counts as a use of its player, so repeating all samples would make the cache preload all of them. */
    private static final int MAX_REPEATED_SAMPLE_COUNT = 64;

    private static final int WINDOWS_PER_COMPILATION = 40;
    private static final double STEADY_LATENCY_RATIO = 0.9;

    /** A closed loop, which stands for a router. */
    private final class Client implements Peer {
        private long startNanos;

        void sendNextWrite() {
            byte[] sample = needsSamples() ? pollSample() : null;
            if (sample == null) {
                idleClients.add(this);
            } else if (MessageCodec.readMessage(Unpooled.wrappedBuffer(sample)) instanceof DataRequest request) {
                startNanos = context.getNanoTime();
                context.requests().rehearseWrite(this, createRehearsal(request));
            }
        }

        @Override
        public void sendMessage(Message answer) {
            MessageCodec.writeMessage(Unpooled.buffer(), answer);
            long latencyNanos = context.getNanoTime() - startNanos;
            recordLatency(latencyNanos);
            long pauseNanos = Math.max(MIN_PAUSE_NANOS, PAUSE_TO_LATENCY_RATIO * latencyNanos);
            context.node().environment().scheduleTask(pauseNanos, this::sendNextWrite);
        }

        @Override
        public boolean isWritable() {
            return true;
        }
    }

    private final MoveContext context;
    private final BooleanSupplier mayRun;
    private final ArrayDeque<Client> idleClients = new ArrayDeque<>();
    private final ArrayDeque<byte[]> queuedSamples = new ArrayDeque<>();

    /** These keep the compilers busy while a hot shard supplies fewer samples than the target can execute. */
    private final List<byte[]> repeatedSamples = new ArrayList<>();

    private int repetitionCount;
    private int windowSampleCount;
    private long windowLatencyNanos;
    private long previousWindowLatencyNanos = Long.MAX_VALUE;
    private boolean isSteady;

    TargetWarmUp(MoveContext context, BooleanSupplier mayRun) {
        this.context = context;
        this.mayRun = mayRun;
        for (int index = 0; index < CLIENT_COUNT; index++) {
            idleClients.add(new Client());
        }
    }

    boolean needsSamples() {
        return !isSteady && mayRun.getAsBoolean();
    }

    void handleSamples(RequestSamples message) {
        for (byte[] sample : message.requests()) {
            if (queuedSamples.size() < MAX_QUEUED_SAMPLE_COUNT) {
                queuedSamples.add(sample);
            }
            if (message.isShardHot() && repeatedSamples.size() < MAX_REPEATED_SAMPLE_COUNT) {
                repeatedSamples.add(sample);
            }
        }
        for (int count = idleClients.size(); count > 0; count--) {
            idleClients.remove().sendNextWrite();
        }
    }

    private byte @Nullable [] pollSample() {
        if (queuedSamples.isEmpty() && !repeatedSamples.isEmpty() && !isCodeCompiled()) {
            return repeatedSamples.get(repetitionCount++ % repeatedSamples.size());
        }
        return queuedSamples.poll();
    }

    /** The latency is steady before the compilation too, so it cannot show that. */
    private boolean isCodeCompiled() {
        return context.requests().getExecutedWriteCount() >= getWarmUpWriteCount();
    }

    private int getWarmUpWriteCount() {
        return context.node().settings().getWarmUpWriteCount();
    }

    private void recordLatency(long latencyNanos) {
        if (!isCodeCompiled()) {
            return;
        }
        windowLatencyNanos += latencyNanos;
        if (++windowSampleCount == getWarmUpWriteCount() / WINDOWS_PER_COMPILATION) {
            isSteady |= windowLatencyNanos >= STEADY_LATENCY_RATIO * previousWindowLatencyNanos;
            previousWindowLatencyNanos = windowLatencyNanos;
            windowLatencyNanos = 0;
            windowSampleCount = 0;
        }
    }

    /** The target has imported the record of the original request ID, so the copy gets another ID of the same kind. */
    private static DataRequest createRehearsal(DataRequest request) {
        byte[] original = requireNonNull(request.requestId());
        boolean isPermanent = RequestIds.findTimeMillis(original).isEmpty();
        byte[] requestId = Arrays.copyOf(original, original.length + (isPermanent ? 1 : 0));
        requestId[requestId.length - 1] = (byte) (requestId[requestId.length - 1] == '0' ? '1' : '0');
        return new DataRequest(
                0, 0, request.shardId(), 0, 0, DataMessage.NO_SEQUENCE, false, requestId, request.arguments());
    }
}
