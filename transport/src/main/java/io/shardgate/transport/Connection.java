package io.shardgate.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.DecoderException;
import io.netty.util.concurrent.Future;
import io.shardgate.core.message.DataMessage;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.MessageCodec;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.WorkerLane;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.channels.ClosedChannelException;
import java.security.cert.CertificateException;
import java.util.ArrayDeque;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * One socket between processes. Messages are encoded into one buffer, which is written at the end of the event loop's
 * iteration, or after the handshake. An accepted connection stops reading while its replies are not being read; a dialed
 * one always reads, so the two ends cannot wait for each other.
 *
 * <p>A large message is written a few fragments in each iteration. Later small messages overtake a large request or reply,
 * which is decoded on a worker thread. All other messages keep their order.
 */
@ChannelHandler.Sharable // It is in one pipeline at a time, but reconnectWithJdkTls moves it to a second one.
final class Connection extends ChannelInboundHandlerAdapter implements Peer {
    static final int HIGH_WATER_MARK_BYTES = 2 << 20;

    private static final WriteBufferWaterMark WATER_MARK =
            new WriteBufferWaterMark(HIGH_WATER_MARK_BYTES / 2, HIGH_WATER_MARK_BYTES);
    private static final int INITIAL_OUTPUT_BYTES = 8 << 10;
    /** A larger output buffer is passed to the channel at once, so that growing it never copies much. */
    private static final int OUTPUT_SEGMENT_BYTES = 128 << 10;

    private static final int BYTES_PER_FLUSH = 3 * MessageFrames.FRAGMENT_BYTES;

    /** With one read, the largest request would need 64 iterations of the event loop, which are slow in a new process. */
    private static final int MAX_READS_PER_EVENT = 4;

    /** Bounds the heap that the unsent large messages of an event loop retain. Further ones are copied out of it at once. */
    private static final int MAX_RETAINED_BYTES = 24 << 20;

    /** The same bound for the messages that each exceed {@link #MAX_RETAINED_BYTES}. A small heap retains none. */
    static final long MAX_OVERSIZED_BYTES = Runtime.getRuntime().maxMemory() / 16;

    /** The event loops share one heap, so all of them together retain no more than a single one may. */
    static final long MAX_PROCESS_RETAINED_BYTES = MAX_RETAINED_BYTES + MAX_OVERSIZED_BYTES;

    static final AtomicLong PROCESS_RETAINED_BYTES = new AtomicLong();

    /** A connection stops reading while more than one large message, and more than this, waits to be decoded. */
    private static final int MAX_DECODING_BYTES = 8 << 20;

    /** A larger request costs more than the wake-ups that a batch would save. */
    private static final int MAX_HELD_REQUEST_BYTES = 16 << 10;

    private static final int HANDSHAKE_TIMEOUT_SECONDS = 5;

    private final NettyEnvironment environment;
    private final BatchingEventLoop eventLoop;
    private final @Nullable OutboundPeer outboundPeer;
    private final FrameDecoder decoder;
    private final ArrayDeque<LargeMessage> largeMessages = new ArrayDeque<>();
    private long largeMessageBytes;
    /** The {@link #largeMessages} that only requests and replies may overtake. */
    private int orderedMessageCount;

    /** The requests that the worker thread has not returned as {@link LargeMessage}s yet. */
    private int encodingCount;

    private long decodingBytes;
    private int decodingCount;
    private boolean isWaitingForSocket;
    private @Nullable Channel channel;
    private @Nullable Future<?> handshakeTimeout;
    /** Null until the handshake has completed. */
    private @Nullable ConnectionRole role;

    private @Nullable ByteBuf output;
    private int outputCapacity = INITIAL_OUTPUT_BYTES;
    private boolean isFlushScheduled;
    private boolean hasHeldRequests;
    private boolean isReadPaused;
    private boolean isClosed;
    private boolean requiresJdkTls;

    /** The calls of {@link #pollSilence} since the first send that no received byte has followed, or -1 without one. */
    private int silentPollCount;

    /** {@code outboundPeer} is null for an accepted connection. */
    Connection(NettyEnvironment environment, @Nullable OutboundPeer outboundPeer) {
        this.environment = environment;
        this.eventLoop = environment.getBatchingEventLoop();
        this.outboundPeer = outboundPeer;
        this.decoder = new FrameDecoder(this::decodeOnWorker, environment::getReplyMemory);
    }

    void attachChannel(Channel newChannel, Handshake handshake) {
        channel = newChannel;
        environment.getSettings().ioBackend().configureSocket(newChannel.config());
        newChannel.config().setWriteBufferWaterMark(WATER_MARK);
        newChannel
                .config()
                .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(8 << 10, 8 << 10, 256 << 10)
                        .maxMessagesPerRead(MAX_READS_PER_EVENT));
        newChannel.pipeline().addLast(handshake, this);
        handshakeTimeout = eventLoop.schedule(
                () -> closeConnection(
                        new SocketTimeoutException("no handshake within " + HANDSHAKE_TIMEOUT_SECONDS + " s")),
                HANDSHAKE_TIMEOUT_SECONDS,
                TimeUnit.SECONDS);
    }

    @Override
    public void sendMessage(Message message) {
        if (isClosed) {
            return;
        }
        long limitBytes = environment.getSettings().sendBufferLimitBytes();
        if (getUnsentBytes() > limitBytes) {
            closeConnection(
                    new IOException("unsentBytes=" + getUnsentBytes() + " exceeds sendBufferLimitBytes=" + limitBytes));
            return;
        }
        if (LargeMessage.hasManyArguments(message)) {
            encodingCount++;
            environment.runBlocking(WorkerLane.CODEC, () -> new LargeMessage(message), encoded -> {
                encodingCount--;
                writeMessage(message, encoded);
            });
        } else {
            boolean isQueued =
                    LargeMessage.isLarge(message) || (orderedMessageCount > 0 && !(message instanceof DataMessage));
            writeMessage(message, isQueued ? new LargeMessage(message) : null);
        }
    }

    /** {@code largeMessage} is the encoded {@code message}, or null for a small one. */
    private void writeMessage(Message message, @Nullable LargeMessage largeMessage) {
        if (isClosed) {
            return;
        }
        long payloadBytes;
        try {
            payloadBytes = largeMessage != null
                    ? addLargeMessage(largeMessage)
                    : MessageFrames.writeFrame(getOutput(), message);
        } catch (OutOfMemoryError e) {
            // The direct memory of all connections together is exhausted; closing this one frees its share.
            closeConnection(e);
            return;
        }
        if (payloadBytes > MessageFrames.MAXIMUM_PAYLOAD_BYTES) {
            closeConnection(new CorruptedFrameException(message.getClass().getSimpleName() + " of payloadBytes="
                    + payloadBytes + " exceeds " + MessageFrames.MAXIMUM_PAYLOAD_BYTES));
        } else if (role != null) {
            if (!(message instanceof DataRequest request && tryHoldRequest(request, payloadBytes))) {
                scheduleFlush();
            }
            writeFullOutput();
        }
    }

    /** Counts {@code request}, and returns whether it is a small write that the {@link RequestBatcher} will release. */
    private boolean tryHoldRequest(DataRequest request, long payloadBytes) {
        boolean isWrite = request.requestId() != null;
        eventLoop.getRequestBatcher().countRequest(isWrite);
        if (!isWrite || payloadBytes > MAX_HELD_REQUEST_BYTES) {
            return false;
        }
        if (!hasHeldRequests) {
            hasHeldRequests = true;
            eventLoop.getRequestBatcher().addConnection(this);
        }
        return true;
    }

    void releaseRequests() {
        hasHeldRequests = false;
        scheduleFlush();
    }

    /** Returns the length of the payload. */
    private long addLargeMessage(LargeMessage largeMessage) {
        long payloadBytes = largeMessage.getPayloadBytes();
        largeMessages.add(largeMessage);
        largeMessageBytes += payloadBytes;
        orderedMessageCount += largeMessage.isUnordered() ? 0 : 1;
        if (!countRetainedBytes(largeMessage, 1)) {
            writeFragments(largeMessageBytes);
        }
        return payloadBytes;
    }

    /** Adds or, with {@code sign} -1, removes {@code message}. Returns whether the totals are within their limits. */
    private boolean countRetainedBytes(LargeMessage message, int sign) {
        long payloadBytes = message.getPayloadBytes();
        boolean isWithinLoopLimit = payloadBytes > MAX_RETAINED_BYTES
                ? eventLoop.addOversizedBytes(sign * payloadBytes) <= MAX_OVERSIZED_BYTES
                : eventLoop.addRetainedBytes(sign * payloadBytes) <= MAX_RETAINED_BYTES;
        return PROCESS_RETAINED_BYTES.addAndGet(sign * payloadBytes) <= MAX_PROCESS_RETAINED_BYTES && isWithinLoopLimit;
    }

    private void writeFragments(long maxBytes) {
        long endBytes = largeMessageBytes - maxBytes;
        while (largeMessageBytes > endBytes && !largeMessages.isEmpty()) {
            largeMessageBytes -= largeMessages.element().writeFragment(getOutput());
            if (largeMessages.element().getRemainingBytes() == 0) {
                orderedMessageCount -= largeMessages.element().isUnordered() ? 0 : 1;
                countRetainedBytes(largeMessages.remove(), -1);
            }
            writeFullOutput();
        }
    }

    private ByteBuf getOutput() {
        if (output == null) {
            output = ByteBufAllocator.DEFAULT.ioBuffer(outputCapacity);
        }
        return output;
    }

    private void writeFullOutput() {
        if (role != null && output != null && output.readableBytes() >= OUTPUT_SEGMENT_BYTES) {
            writeOutput();
        }
    }

    @Override
    public boolean isWritable() {
        return !isClosed && encodingCount == 0 && getUnsentBytes() < HIGH_WATER_MARK_BYTES;
    }

    /** The largest reply has half of the default limit, so an eighth remains for small messages. */
    @Override
    public boolean isNearlyFull() {
        return getUnsentBytes() > environment.getSettings().sendBufferLimitBytes() / 8 * 3;
    }

    /** Returns true at every second call while a send, or the handshake, is unanswered. */
    boolean pollSilence() {
        if (silentPollCount < 0) {
            return false;
        }
        silentPollCount = (silentPollCount + 1) % 2;
        return silentPollCount == 0;
    }

    private long getUnsentBytes() {
        return largeMessageBytes + (output == null ? 0 : output.readableBytes()) + getChannelBytes();
    }

    private long getChannelBytes() {
        var outboundBuffer =
                role == null || channel == null ? null : channel.unsafe().outboundBuffer();
        return outboundBuffer == null ? 0 : outboundBuffer.totalPendingWriteBytes();
    }

    private void scheduleFlush() {
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            eventLoop.scheduleFlush(this);
        }
    }

    private void writeOutput() {
        ByteBuf segment = output;
        if (segment != null && channel != null) {
            output = null;
            outputCapacity =
                    Math.clamp(2L * segment.readableBytes(), INITIAL_OUTPUT_BYTES, OUTPUT_SEGMENT_BYTES / 4 * 5);
            var _ = channel.write(segment, channel.voidPromise());
        }
    }

    void flushOutput() {
        isFlushScheduled = false;
        if (environment.isStopped()) {
            closeConnection(new ClosedChannelException());
        } else if (!isClosed) {
            silentPollCount = Math.max(silentPollCount, 0);
            writeOutput();
            requireNonNull(channel).flush();
            if (!largeMessages.isEmpty() && !isWaitingForSocket) {
                flushFragments(channel);
            }
        }
    }

    /** Adds fragments only to an empty channel, so that a small message waits for few of them. */
    private void flushFragments(Channel openChannel) {
        try {
            writeFragments(getChannelBytes() == 0 ? BYTES_PER_FLUSH : 0);
        } catch (OutOfMemoryError e) {
            closeConnection(e);
            return;
        }
        writeOutput();
        isWaitingForSocket = true;
        var _ = openChannel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> {
            isWaitingForSocket = false;
            scheduleFlush();
        });
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ConnectionRole authenticatedRole && !isClosed) {
            role = authenticatedRole;
            requireNonNull(handshakeTimeout).cancel(false);
            scheduleFlush();
            if (outboundPeer != null) {
                outboundPeer.handleEstablished();
            }
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        if (isClosed || role == null) {
            ((ByteBuf) bytes).release();
            return;
        }
        silentPollCount = -1;
        decoder.appendBytes((ByteBuf) bytes);
        deliverMessages();
    }

    private void deliverMessages() {
        try {
            while (!isClosed && !isReadPaused) {
                Message message = decoder.readMessage();
                if (message == null) {
                    return;
                }
                deliverMessage(message);
            }
        } catch (CorruptedFrameException e) {
            closeConnection(e);
        }
    }

    private void deliverMessage(Message message) {
        if (requireNonNull(role).permitsMessage(message)) {
            environment.deliverMessage(outboundPeer == null ? this : outboundPeer, message);
        } else {
            closeConnection(new CorruptedFrameException(
                    message.getClass().getSimpleName() + " is not permitted with role=" + role));
        }
    }

    private void decodeOnWorker(ByteBuf payload) {
        int payloadBytes = payload.readableBytes();
        decodingBytes += payloadBytes;
        decodingCount++;
        long callId = MessageCodec.readReplyCallId(payload.slice());
        environment.getReplyMemory().setDecoding(callId, true);
        updateReadPause();
        Callable<Runnable> decoding = () -> {
            try {
                Message message = FrameDecoder.decodePayload(payload);
                return message == null ? () -> {} : () -> deliverMessage(message);
            } catch (CorruptedFrameException e) {
                return () -> closeConnection(e);
            }
        };
        environment.runBlocking(WorkerLane.CODEC, decoding, delivery -> {
            decodingBytes -= payloadBytes;
            decodingCount--;
            environment.getReplyMemory().setDecoding(callId, false);
            if (!isClosed) {
                updateReadPause();
                delivery.run();
            }
        });
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        updateReadPause();
    }

    private void updateReadPause() {
        Channel openChannel = requireNonNull(channel);
        boolean shouldPause = (outboundPeer == null && !openChannel.isWritable())
                || (decodingCount > 1 && decodingBytes > MAX_DECODING_BYTES);
        if (shouldPause != isReadPaused) {
            isReadPaused = shouldPause;
            openChannel.config().setAutoRead(!isReadPaused);
            if (!isReadPaused) {
                environment.deferTask(this::deliverMessages);
            }
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        closeConnection(
                role != null
                        ? new ClosedChannelException()
                        : new IOException("closed during the handshake; check that both sides or neither use TLS"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        Throwable reason = cause instanceof DecoderException && cause.getCause() != null ? cause.getCause() : cause;
        if (reason instanceof Error && !(reason instanceof OutOfMemoryError)) {
            environment.reportFailure(reason);
        } else if (reason.getCause() instanceof CertificateException refusal) {
            // With BoringSSL, only the cause says why the certificate was refused.
            reason = new SSLHandshakeException(refusal.getMessage(), refusal);
        } else if (reason instanceof SSLHandshakeException && reconnectWithJdkTls(context)) {
            return;
        }
        closeConnection(reason);
    }

    /**
     * BoringSSL's client offers no P-521 or Ed25519 signature, and Netty cannot enable them. A dialed connection therefore repeats
     * a failed negotiation once, on a new socket, and keeps its unsent messages. Returns whether it does.
     */
    private boolean reconnectWithJdkTls(ChannelHandlerContext context) {
        if (outboundPeer == null || role != null || isClosed || requiresJdkTls) {
            return false;
        }
        requiresJdkTls = true;
        requireNonNull(handshakeTimeout).cancel(false);
        channel = null;
        var _ = context.pipeline().remove(this).close();
        outboundPeer.resolveAndConnect(this);
        return true;
    }

    boolean requiresJdkTls() {
        return requiresJdkTls;
    }

    /** Drops the unsent messages. The state machine is notified in a later event, never from this call. */
    void closeConnection(Throwable reason) {
        if (isClosed) {
            return;
        }
        isClosed = true;
        decoder.releaseInput();
        largeMessages.forEach(message -> countRetainedBytes(message, -1));
        largeMessages.clear();
        if (output != null) {
            output.release();
            output = null;
        }
        if (handshakeTimeout != null) {
            handshakeTimeout.cancel(false);
        }
        if (channel != null) {
            var _ = channel.close();
        }
        if (outboundPeer != null) {
            environment.deferTask(() -> outboundPeer.handleClosed(reason));
            return;
        }
        environment.logClosedConnection(this, reason, role != null);
        if (role != null) {
            environment.deferTask(() -> environment.deliverDisconnect(this));
        }
    }

    @Override
    public String toString() {
        return channel == null ? "unconnected" : String.valueOf(channel.remoteAddress());
    }
}
