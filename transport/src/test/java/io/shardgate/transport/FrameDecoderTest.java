package io.shardgate.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.codec.CorruptedFrameException;
import io.shardgate.core.message.Message;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(LeakCheck.class)
class FrameDecoderTest {
    private static final List<Message> SAMPLES = MessageSamples.createMessages();
    private static final int FUZZ_ITERATION_COUNT = Integer.getInteger("shardgate.fuzzIterations", 50_000);

    static byte[] encodeFrames(List<? extends Message> messages) {
        ByteBuf output = Unpooled.buffer();
        messages.forEach(message -> MessageFrames.writeFrame(output, message));
        return ByteBufUtil.getBytes(output);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 64, 1 << 20})
    void decodesEveryMessageTypeFromFragments(int fragmentBytes) {
        byte[] stream = encodeFrames(SAMPLES);
        FrameDecoder decoder = new FrameDecoder(ByteBuf::release);
        List<Message> decoded = new ArrayList<>();
        for (int offset = 0; offset < stream.length; offset += fragmentBytes) {
            int length = Math.min(fragmentBytes, stream.length - offset);
            decoder.appendBytes(ByteBufAllocator.DEFAULT.ioBuffer(length).writeBytes(stream, offset, length));
            for (Message message = decoder.readMessage(); message != null; message = decoder.readMessage()) {
                decoded.add(message);
            }
        }
        assertThat(decoded).usingRecursiveComparison().withStrictTypeChecking().isEqualTo(new ArrayList<>(SAMPLES));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, -1, Integer.MAX_VALUE, MessageFrames.MAXIMUM_PAYLOAD_BYTES + 1})
    void refusesLengthFromHeader(int payloadBytes) {
        assertThatThrownBy(() -> MessageFrames.readFrame(Unpooled.buffer().writeInt(payloadBytes)))
                .isInstanceOf(CorruptedFrameException.class)
                .hasMessageContaining("payloadBytes=" + payloadBytes);
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void refusesFrameWhoseLengthDiffersFromItsMessage(int lengthDifference) {
        Message message = TestNode.createRequest(1, 10);
        ByteBuf input = Unpooled.wrappedBuffer(encodeFrames(List.of(message, message)));
        input.setInt(0, input.getInt(0) + lengthDifference);
        assertThatThrownBy(() -> MessageFrames.readFrame(input)).isInstanceOf(CorruptedFrameException.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, MessageFrames.FRAGMENT_BYTES + 1, MessageFrames.LAST_FRAGMENT_FLAG, Integer.MIN_VALUE})
    void refusesFragmentLengthFromHeader(int headerBits) {
        FrameDecoder decoder = new FrameDecoder(ByteBuf::release);
        decoder.appendBytes(Unpooled.buffer().writeInt(MessageFrames.FRAGMENT_FLAG | headerBits));
        assertThatThrownBy(decoder::readMessage).isInstanceOf(CorruptedFrameException.class);
        decoder.releaseInput();
    }

    @Test
    void dropsMessageOfLaterReleaseAndDecodesTheNext() {
        byte[] emptyRecordWithTag2000 = HexFormat.of().parseHex("00000004" + "837d" + "847d");
        Message expected = TestNode.createRequest(1, 10);
        FrameDecoder decoder = new FrameDecoder(ByteBuf::release);
        decoder.appendBytes(Unpooled.copiedBuffer(emptyRecordWithTag2000, encodeFrames(List.of(expected))));

        assertThat(decoder.readMessage()).usingRecursiveComparison().isEqualTo(expected);
    }

    @Test
    void doesNotAllocateDeclaredLength() {
        UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
        FrameDecoder decoder = new FrameDecoder(ByteBuf::release);
        decoder.appendBytes(allocator.ioBuffer().writeInt(MessageFrames.MAXIMUM_PAYLOAD_BYTES));
        for (int i = 0; i < 100; i++) {
            decoder.appendBytes(allocator.ioBuffer().writeZero(1000));
            assertThat(decoder.readMessage()).isNull();
        }
        assertThat(allocator.metric().usedDirectMemory() + allocator.metric().usedHeapMemory())
                .isBetween(100_000L, 250_000L);
        decoder.releaseInput();
    }

    @Test
    @Timeout(600)
    void decodesOrRefusesMutatedFramesInBoundedMemory() {
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        Random random = new Random(Long.getLong("shardgate.fuzzSeed", 1));
        MessageSamples.warmUpCodec();
        int refusalCount = 0;
        for (int iteration = 0; iteration < FUZZ_ITERATION_COUNT; iteration++) {
            byte[] frame = encodeFrames(List.of(SAMPLES.get(random.nextInt(SAMPLES.size()))));
            mutateBytes(frame, random);
            long allocatedBytes = threads.getCurrentThreadAllocatedBytes();
            try {
                MessageFrames.readFrame(Unpooled.wrappedBuffer(frame));
            } catch (CorruptedFrameException e) {
                refusalCount++;
            }
            assertThat(threads.getCurrentThreadAllocatedBytes() - allocatedBytes)
                    .as(() -> "bytes allocated for frame " + ByteBufUtil.hexDump(frame))
                    .isLessThan(4 << 20);
        }
        assertThat(refusalCount).isBetween(FUZZ_ITERATION_COUNT / 10, FUZZ_ITERATION_COUNT - 1);
    }

    /** Overwrites random bytes, or writes runs of 0xFF, which decode as very large counts. */
    private static void mutateBytes(byte[] frame, Random random) {
        for (int mutationCount = 1 + random.nextInt(3); mutationCount > 0; mutationCount--) {
            int index = random.nextInt(frame.length);
            for (int runBytes = random.nextBoolean() ? 0 : random.nextInt(11);
                    runBytes > 0 && index < frame.length - 1;
                    runBytes--) {
                frame[index++] = (byte) (random.nextBoolean() ? 0xFF : 0xFE);
            }
            frame[index] = (byte) random.nextInt();
        }
    }

    @Test
    void leakCheckReportsUnreleasedBuffer() throws InterruptedException {
        new FrameDecoder(ByteBuf::release).appendBytes(ByteBufAllocator.DEFAULT.ioBuffer());
        assertThat(LeakCheck.collectLeaks()).hasSize(1);
    }
}
