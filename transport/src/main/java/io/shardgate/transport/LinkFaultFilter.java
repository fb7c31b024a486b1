package io.shardgate.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.util.ReferenceCountUtil;
import io.shardgate.core.topology.LinkFaults.LinkFault;
import java.io.IOException;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Applies the injected fault of one connection after its handshake. Each end delays the bytes that it receives, and drops
 * those of both directions. Only connections between two processes with fault injection have this handler.
 */
final class LinkFaultFilter extends ChannelDuplexHandler {
    /** Bounds the time until a connection without traffic notices a changed fault. */
    private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

    private record DelayedBytes(ByteBuf bytes, long arrivalNanos) {}

    private final ProcessIdentity identity;
    private final String remoteNodeId;
    private final ArrayDeque<DelayedBytes> delayedInput = new ArrayDeque<>();
    private boolean hasDroppedBytes;
    private boolean isPollScheduled;

    LinkFaultFilter(ProcessIdentity identity, String remoteNodeId) {
        this.identity = identity;
        this.remoteNodeId = remoteNodeId;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        LinkFault fault = identity.findLinkFault(remoteNodeId);
        if (isDropping(fault)) {
            dropBytes(context, bytes);
        } else if (fault == null && delayedInput.isEmpty()) {
            context.fireChannelRead(bytes);
        } else {
            // The copy frees the receive buffer, which is far larger than a typical message.
            delayedInput.add(new DelayedBytes(((ByteBuf) bytes).copy(), System.nanoTime()));
            ReferenceCountUtil.release(bytes);
            pollFault(context);
        }
    }

    @Override
    public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
        if (isDropping(identity.findLinkFault(remoteNodeId))) {
            dropBytes(context, bytes);
            promise.trySuccess();
        } else {
            var _ = context.write(bytes, promise);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        deliverInput(context, 0);
        context.fireChannelInactive();
    }

    private boolean isDropping(@Nullable LinkFault fault) {
        return hasDroppedBytes || (fault != null && fault.isDropping());
    }

    private void dropBytes(ChannelHandlerContext context, Object bytes) {
        hasDroppedBytes = true;
        ReferenceCountUtil.release(bytes);
        schedulePoll(context, POLL_INTERVAL_NANOS);
    }

    private void pollFault(ChannelHandlerContext context) {
        LinkFault fault = identity.findLinkFault(remoteNodeId);
        if (fault != null && fault.isDropping()) {
            schedulePoll(context, POLL_INTERVAL_NANOS);
        } else if (hasDroppedBytes) {
            context.fireExceptionCaught(new IOException("an injected link fault has dropped part of the stream"));
        } else {
            deliverInput(context, fault == null ? 0 : fault.delayNanos());
        }
    }

    private void deliverInput(ChannelHandlerContext context, long delayNanos) {
        while (!delayedInput.isEmpty()) {
            long waitNanos = delayedInput.element().arrivalNanos() + delayNanos - System.nanoTime();
            if (waitNanos > 0) {
                schedulePoll(context, Math.min(waitNanos, POLL_INTERVAL_NANOS));
                return;
            }
            context.fireChannelRead(delayedInput.remove().bytes());
        }
    }

    private void schedulePoll(ChannelHandlerContext context, long delayNanos) {
        if (!isPollScheduled && context.channel().isActive()) {
            isPollScheduled = true;
            Runnable poll = () -> {
                isPollScheduled = false;
                if (context.channel().isActive()) {
                    pollFault(context);
                }
            };
            var _ = context.executor().schedule(poll, delayNanos, NANOSECONDS);
        }
    }
}
