package io.shardgate.transport;

import com.sun.management.ThreadMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.DataMessage.RoutingHints;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.ReplicationMessage.Ack;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.core.message.ReplicationMessage.ReadIndexReply;
import io.shardgate.core.message.ReplicationMessage.ReadIndexRequest;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;

/** Prints the size, allocation and CPU time of encoding and decoding each request-path message. See journal/formats.md. */
final class MessageCodecBenchmark {
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private static final int ROUND_COUNT = 3;

    private MessageCodecBenchmark() {}

    /** The argument is the number of repetitions of each message in a round. */
    public static void main(String[] arguments) {
        int repetitionCount = Integer.parseInt(arguments[0]);
        ByteBuf buffer = ByteBufAllocator.DEFAULT.ioBuffer(1 << 16);
        for (int round = 0; round < ROUND_COUNT; round++) {
            for (Message message : createMessages()) {
                long startBytes = THREADS.getCurrentThreadAllocatedBytes();
                long startNanos = THREADS.getCurrentThreadCpuTime();
                Message decoded = message;
                for (int i = 0; i < repetitionCount; i++) {
                    MessageFrames.writeFrame(buffer.clear(), decoded);
                    decoded = MessageFrames.readFrame(buffer);
                }
                long cpuNanos = (THREADS.getCurrentThreadCpuTime() - startNanos) / repetitionCount;
                long allocatedBytes = (THREADS.getCurrentThreadAllocatedBytes() - startBytes) / repetitionCount;
                System.out.printf(
                        "round=%d %s frameBytes=%d allocatedBytes=%d cpuNanos=%d%n",
                        round, decoded.getClass().getSimpleName(), buffer.writerIndex(), allocatedBytes, cpuNanos);
            }
        }
        buffer.release();
    }

    private static List<Message> createMessages() {
        long clusterId = (512L << 48) | 0x123456789abcL;
        long sequence = 1_000_000_000;
        byte[][] command = {new byte[4], new byte[24], new byte[4]};
        return List.of(
                new DataRequest(5_000_000, clusterId, 300, 2, 7, sequence, false, null, command),
                new DataReply(
                        5_000_000, new byte[16], sequence, false, new RoutingHints(7, 1, sequence, false, 40, -1)),
                new Append(
                        7,
                        3,
                        sequence,
                        Collections.nCopies(8, new LogEntry(7, new byte[200])),
                        sequence,
                        1,
                        true,
                        false,
                        0,
                        List.of(),
                        null),
                MessageSamples.createSamples(Ack.class).getFirst(),
                new ReadIndexRequest(7, 3, 100_000),
                new ReadIndexReply(7, 3, 100_000, sequence));
    }
}
