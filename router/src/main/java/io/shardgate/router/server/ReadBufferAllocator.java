package io.shardgate.router.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.util.UncheckedBooleanSupplier;
import io.shardgate.transport.IoBackend;

/** Lets the {@link FlowControl} of one channel size each read, and tells it the result. */
@SuppressWarnings("deprecation")
final class ReadBufferAllocator extends AdaptiveRecvByteBufAllocator {
    /** Netty's value for sockets, which it sets only on a channel's initial allocator. */
    private static final int MAX_READS_PER_EVENT = 16;

    /**
     * Ends a read of a paused channel whose client has closed the connection. Netty's epoll channel would otherwise read all remaining input
     * without credit. After an exception that is no {@code IOException}, that input stays in the socket until reading resumes.
     */
    static final class PausedInputException extends RuntimeException {
        private static final long serialVersionUID = 1;

        private PausedInputException() {
            super(null, null, false, false);
        }
    }

    private final Channel channel;

    ReadBufferAllocator(Channel channel) {
        this.channel = channel;
        maxMessagesPerRead(MAX_READS_PER_EVENT);
    }

    @Override
    public Handle newHandle() {
        return new LimitedHandle((ExtendedHandle) super.newHandle());
    }

    /** A migration replaces the handler, but not the channel's allocator. */
    private FlowControl getFlowControl() {
        return channel.pipeline().get(RespChannelHandler.class).getFlowControl();
    }

    private final class LimitedHandle extends DelegatingHandle implements ExtendedHandle {
        private final ExtendedHandle adaptiveHandle;

        LimitedHandle(ExtendedHandle adaptiveHandle) {
            super(adaptiveHandle);
            this.adaptiveHandle = adaptiveHandle;
        }

        @Override
        public ByteBuf allocate(ByteBufAllocator allocator) {
            if (!channel.config().isAutoRead() && IoBackend.hasPeerClosed(channel)) {
                IoBackend.keepRegistered(channel);
                throw new PausedInputException();
            }
            return allocator.ioBuffer(getFlowControl().reserveReadBuffer(guess()));
        }

        @Override
        public void lastBytesRead(int byteCount) {
            super.lastBytesRead(byteCount);
            getFlowControl().recordRead(byteCount, byteCount < attemptedBytesRead());
        }

        @Override
        public boolean continueReading(UncheckedBooleanSupplier mayHaveMoreData) {
            return adaptiveHandle.continueReading(mayHaveMoreData);
        }
    }
}
