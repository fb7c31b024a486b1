package io.shardgate.router.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;

/** Reads in small buffers while the budget admits no input, because thousands of connections may each keep their last one. */
@SuppressWarnings("deprecation")
final class ReadBufferAllocator extends AdaptiveRecvByteBufAllocator {
    private static final int SMALL_BUFFER_BYTES = 2 << 10;

    /** Netty's value for sockets, which it sets only on a channel's initial allocator. */
    private static final int MAX_READS_PER_EVENT = 16;

    private final MemoryBudget budget;

    ReadBufferAllocator(MemoryBudget budget) {
        this.budget = budget;
        maxMessagesPerRead(MAX_READS_PER_EVENT);
    }

    @Override
    public Handle newHandle() {
        return new LimitedHandle((ExtendedHandle) super.newHandle());
    }

    private final class LimitedHandle extends DelegatingHandle implements ExtendedHandle {
        private final ExtendedHandle adaptiveHandle;

        LimitedHandle(ExtendedHandle adaptiveHandle) {
            super(adaptiveHandle);
            this.adaptiveHandle = adaptiveHandle;
        }

        @Override
        public ByteBuf allocate(ByteBufAllocator allocator) {
            return budget.admitsInput() ? adaptiveHandle.allocate(allocator) : allocator.ioBuffer(SMALL_BUFFER_BYTES);
        }

        @Override
        public boolean continueReading(UncheckedBooleanSupplier mayHaveMoreData) {
            return adaptiveHandle.continueReading(mayHaveMoreData);
        }
    }
}
