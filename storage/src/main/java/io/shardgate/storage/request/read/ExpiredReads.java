package io.shardgate.storage.request.read;

import io.shardgate.commands.ReadResult;
import io.shardgate.commands.keyspace.ExecutionContext;
import io.shardgate.commands.keyspace.ObservedDeadlines;
import io.shardgate.core.message.DataMessage;
import io.shardgate.core.message.DataMessage.DataRefusal;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.message.Message;
import io.shardgate.core.runtime.Peer;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.storage.request.call.RequestPhase;
import io.shardgate.storage.request.call.Responder;
import io.shardgate.storage.request.queue.ReadConfirmations;
import io.shardgate.storage.request.write.ExpiryClock;
import io.shardgate.storage.runtime.NodeContext;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Withholds the result of a read that has met an expired key. No member hides a stored key, because another member could then return it
 * later. A follower refuses the read. A primary deletes the key with an ordinary write, and repeats the read after its commit.
 * A locked key does not expire, but only a read with a read index knows that the lock has not been released.
 */
public final class ExpiredReads {
    /** Bounds one deletion. A read of more expired keys needs several. */
    private static final int MAX_DELETED_KEY_COUNT = 1_024;

    private static final byte[] COMMAND_NAME = CommandType.SHARDEXPIRE.name().getBytes(StandardCharsets.US_ASCII);

    private final NodeContext context;
    private final Responder responder;
    private final ReadConfirmations confirmations;
    private final BiConsumer<Peer, DataRequest> writeSubmitter;
    private final Consumer<ReadCall> readSubmitter;

    /** Null unless this node is a serving primary. */
    private @Nullable ExpiryClock clock;

    public ExpiredReads(
            NodeContext context,
            Responder responder,
            ReadConfirmations confirmations,
            BiConsumer<Peer, DataRequest> writeSubmitter,
            Consumer<ReadCall> readSubmitter) {
        this.context = context;
        this.responder = responder;
        this.confirmations = confirmations;
        this.writeSubmitter = writeSubmitter;
        this.readSubmitter = readSubmitter;
    }

    public void setClock(@Nullable ExpiryClock clock) {
        this.clock = clock;
    }

    ExecutionContext createContext(ReadCall read) {
        long timeMillis = getExpiryMillis();
        long baseMillis = clock == null || timeMillis == 0 || !clock.hasStartTime() ? 0 : clock.computeDeadlineBase();
        return new ExecutionContext(timeMillis, baseMillis, read.readNanos + read.request.callId());
    }

    /** Returns false if {@code result} may be sent. Otherwise this class refuses or resubmits {@code read}. */
    boolean interceptResult(ReadCall read, ReadResult result) {
        ObservedDeadlines deadlines = result.deadlines();
        if (deadlines == null) {
            return false;
        }
        long groupMillis = getExpiryMillis();
        if (groupMillis != 0) {
            read.expiryMillis = read.expiryMillis == 0 ? groupMillis : Math.min(read.expiryMillis, groupMillis);
        }
        long timeMillis = groupMillis != 0 ? read.expiryMillis : estimateLocalTime();
        List<byte[]> expiredKeys = deadlines.listExpiredKeys(timeMillis);
        boolean isLockInDoubt = !read.hasReadIndex && deadlines.hasOverdueLockedKey(timeMillis);
        if (expiredKeys.isEmpty() && !isLockInDoubt && !deadlines.lacksGroupTime()) {
            return false;
        }
        if (groupMillis != 0 && isLockInDoubt) {
            confirmations.addCall(read);
        } else if (groupMillis == 0 || expiredKeys.isEmpty()) {
            responder.sendRefusal(read, RefusalReason.NEEDS_GROUP_TIME);
        } else {
            read.transitionTo(RequestPhase.WAITING_FOR_EXPIRY);
            deleteKeys(read, expiredKeys.subList(0, Math.min(expiredKeys.size(), MAX_DELETED_KEY_COUNT)));
        }
        return true;
    }

    /** A time that is too late only sends the read to the primary, so this corrects only a clock that is behind. */
    private long estimateLocalTime() {
        return context.clock().getTimeMillis(context.getNanoTime())
                - Math.min(
                        0,
                        context.outvotedClocks()
                                .getErrorMillis(context.settings().nodeId()));
    }

    private long getExpiryMillis() {
        return clock == null ? 0 : clock.getExpiryMillis();
    }

    private void deleteKeys(ReadCall read, List<byte[]> keys) {
        DataRequest request = read.request;
        byte[][] arguments =
                Stream.concat(Stream.of(COMMAND_NAME), keys.stream()).toArray(byte[][]::new);
        // The request ID is not stored. It only lets the concurrent reads of one key share a deletion.
        writeSubmitter.accept(
                new DeletionListener(read, keys),
                new DataRequest(
                        request.callId(),
                        request.clusterId(),
                        request.shardId(),
                        request.generation(),
                        request.term(),
                        DataMessage.NO_SEQUENCE,
                        false,
                        keys.getFirst(),
                        arguments,
                        DataMessage.NO_SEQUENCE,
                        0,
                        false,
                        request.flowId(),
                        request.timeoutMillis()));
    }

    /** Receives the answer to the deletion for which a read waits. */
    private final class DeletionListener implements Peer {
        private final ReadCall read;
        private final List<byte[]> keys;

        DeletionListener(ReadCall read, List<byte[]> keys) {
            this.read = read;
            this.keys = keys;
        }

        @Override
        public void sendMessage(Message message) {
            if (message instanceof DataRefusal refusal) {
                responder.sendRefusal(read, refusal.reason());
            } else if (message instanceof DataReply reply) {
                context.environment().deferTask(() -> handleReply(reply));
            }
        }

        /** An error, such as {@code TOOLARGE}, has deleted nothing, so a repetition of the read would never end. */
        private void handleReply(DataReply reply) {
            if (reply.reply()[0] != '-') {
                read.transitionTo(RequestPhase.DISPATCHING);
                readSubmitter.accept(read);
            } else if (keys.size() > 1) {
                deleteKeys(read, keys.subList(0, keys.size() / 2));
            } else {
                responder.sendReply(read, reply.reply(), reply.sequence(), false);
            }
        }

        @Override
        public boolean isWritable() {
            return true;
        }
    }
}
