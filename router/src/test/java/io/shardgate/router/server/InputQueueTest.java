package io.shardgate.router.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.shardgate.testing.FakeEnvironment;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InputQueueTest {
    private static final int BUFFER_BYTES = 50_000;

    private final FakeEnvironment environment = new FakeEnvironment(1);
    private final InputQueue queue = new InputQueue();
    private final Random random = new Random(1);
    private final ByteArrayOutputStream appended = new ByteArrayOutputStream();
    private final ByteArrayOutputStream consumed = new ByteArrayOutputStream();
    private final List<Boolean> spillResults = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsTheOrderOfItsInputAcrossSpills(boolean hasSpace) {
        SpillFiles files = new SpillFiles(hasSpace ? 16 << 20 : 0);
        for (int round = 0; round < 3; round++) {
            appendBuffers(10);
            queue.spillBuffers(environment, files, spillResults::add);
            appendBuffers(1);
            finishSpill();
            assertThat(queue.getMemoryBytes() < 4 * BUFFER_BYTES).isEqualTo(hasSpace);
            consumeBytes(70_000);
        }
        consumeBytes(appended.size() - consumed.size());

        assertThat(spillResults).containsExactly(hasSpace, hasSpace, hasSpace);
        assertThat(consumed.toByteArray()).isEqualTo(appended.toByteArray());
        assertThat(queue.isEmpty()).isTrue();
        assertThat(queue.getMemoryBytes()).isZero();
        assertThat(files.getUsedBytes()).isZero();
    }

    @Test
    void deletesTheFileOfAQueueThatIsReleasedDuringItsSpill() {
        SpillFiles files = new SpillFiles(16 << 20);
        appendBuffers(10);
        queue.spillBuffers(environment, files, spillResults::add);
        queue.releaseBuffers();
        finishSpill();

        assertThat(spillResults).containsExactly(true);
        assertThat(files.getUsedBytes()).isZero();
    }

    private void finishSpill() {
        environment.advanceMillis(1);
        assertThat(queue.isSpilling()).isFalse();
    }

    private void appendBuffers(int bufferCount) {
        for (int index = 0; index < bufferCount; index++) {
            byte[] bytes = new byte[BUFFER_BYTES];
            random.nextBytes(bytes);
            appended.writeBytes(bytes);
            queue.appendBuffer(Unpooled.wrappedBuffer(bytes));
        }
    }

    private void consumeBytes(int byteCount) {
        for (int targetBytes = consumed.size() + byteCount; consumed.size() < targetBytes; ) {
            ByteBuf first = queue.getFirstBuffer();
            consumed.writeBytes(ByteBufUtil.getBytes(
                    first.readSlice(Math.min(first.readableBytes(), targetBytes - consumed.size()))));
            if (!first.isReadable()) {
                queue.removeFirstBuffer();
            }
        }
    }
}
