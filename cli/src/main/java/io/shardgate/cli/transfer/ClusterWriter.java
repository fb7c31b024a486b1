package io.shardgate.cli.transfer;

import static io.shardgate.cli.transfer.RespSocket.createCommand;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.shardgate.protocol.ErrorCode;
import io.shardgate.protocol.RequestIds;
import io.shardgate.protocol.RespReplyParser.ErrorReply;
import io.shardgate.protocol.SessionToken;
import io.shardgate.protocol.command.UnknownPoolException;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs writes in order, through any fault. For one thread.
 *
 * <p>Invariant: a write is sent only when every earlier send is answered or cancelled, because a closed connection may still
 * deliver its data. A repetition has new request IDs: with the old ones, it would skip a write that has run, although it repeats
 * the deletion before that write.
 */
final class ClusterWriter {
    /** {@code key} is the first key of {@code command}. */
    record Write(byte[] key, byte[][] command) {}

    /** A shard may refuse the time that another one has suggested, so each write keeps its own. */
    private static final class PendingWrite {
        final Write write;
        OptionalLong clockOffsetMillis = OptionalLong.empty();
        int refusalCount;

        PendingWrite(Write write) {
            this.write = write;
        }
    }

    private record SentBatch(Path path, List<WriteJournal.Entry> entries) {}

    private final ServerConnection connection;
    private final WriteJournal journal;
    private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());

    /** The cluster's time minus {@link #readMonotonicMillis}. An ID that is too far ahead could not be cancelled. */
    private OptionalLong clockOffsetMillis = OptionalLong.empty();

    private @Nullable SentBatch unansweredBatch;

    ClusterWriter(ServerConnection connection, WriteJournal journal) {
        this.connection = connection;
        this.journal = journal;
    }

    /** Cancels the unanswered writes of other imports. One that is still running repeats them. */
    void cancelJournaledWrites() throws IOException {
        for (Path path : journal.listBatches()) {
            unansweredBatch = new SentBatch(path, journal.readBatch(path));
            boolean _ = connection.repeatAttempt(socket -> {
                cancelUnansweredBatch(socket);
                return true;
            });
        }
    }

    /** Returns the last reply of each write. The result of {@code writes} must not depend on how often a suffix of them is repeated. */
    List<@Nullable Object> executeWrites(List<Write> writes) throws IOException {
        List<PendingWrite> pendingWrites =
                writes.stream().map(PendingWrite::new).toList();
        List<@Nullable Object> replies = new ArrayList<>();
        return connection.repeatAttempt(socket -> {
            cancelUnansweredBatch(socket);
            while (replies.size() < writes.size()) {
                attemptWrites(socket, pendingWrites.subList(replies.size(), writes.size()), replies);
            }
            return replies;
        });
    }

    /** Appends the replies of the writes before the first one that must be repeated. */
    private void attemptWrites(RespSocket socket, List<PendingWrite> writes, List<@Nullable Object> replies)
            throws IOException {
        if (clockOffsetMillis.isEmpty()) {
            clockOffsetMillis = OptionalLong.of(readClockOffset(socket));
        }
        List<WriteJournal.Entry> entries = new ArrayList<>();
        List<byte[][]> commands = new ArrayList<>();
        for (PendingWrite pending : writes) {
            String requestId = generateRequestId(
                    readMonotonicMillis() + pending.clockOffsetMillis.orElse(clockOffsetMillis.getAsLong()));
            entries.add(new WriteJournal.Entry(pending.write.key(), requestId));
            commands.add(
                    Stream.of(createCommand("SESSION", SessionToken.NEW, "REQID", requestId), pending.write.command())
                            .flatMap(Stream::of)
                            .toArray(byte[][]::new));
        }
        Path path = journal.saveBatch(entries);
        unansweredBatch = new SentBatch(path, entries);
        socket.sendCommands(commands);
        boolean hasRefusal = false;
        for (PendingWrite pending : writes) {
            Object reply = ServerConnection.receiveFinalReply(socket);
            hasRefusal |= handleIdRefusal(pending, reply);
            if (!hasRefusal) {
                replies.add(reply instanceof List<?> tokenAndReply ? tokenAndReply.getLast() : reply);
            }
        }
        journal.deleteBatch(path);
        unansweredBatch = null;
    }

    /** Returns whether {@code reply} asks for another request ID. */
    private boolean handleIdRefusal(PendingWrite pending, @Nullable Object reply) {
        if (!(reply instanceof ErrorReply error) || pending.refusalCount == RequestIds.MAX_REPLACEMENT_COUNT) {
            return false;
        }
        OptionalLong suggestedMillis = RequestIds.findSuggestedTime(error.message());
        if (suggestedMillis.isPresent()) {
            clockOffsetMillis = OptionalLong.of(suggestedMillis.getAsLong() - readMonotonicMillis());
            pending.clockOffsetMillis = clockOffsetMillis;
            pending.refusalCount++;
            return true;
        }
        // Another import has cancelled the ID at its start, or a client has erased the hash tag.
        ErrorCode code = ErrorCode.parseCode(error.message());
        return code == ErrorCode.REQUEST_ID_REUSED || code == ErrorCode.REQUEST_ID_EXPIRED;
    }

    private void cancelUnansweredBatch(RespSocket socket) throws IOException {
        SentBatch batch = unansweredBatch;
        if (batch == null) {
            return;
        }
        socket.sendCommands(batch.entries().stream()
                .map(entry -> createCommand("CANCELREQUEST", entry.key(), entry.requestId()))
                .toList());
        for (int index = 0; index < batch.entries().size(); index++) {
            Object reply = ServerConnection.receiveFinalReply(socket);
            if (!(reply instanceof ErrorReply error && excludesExecution(error))) {
                long _ = connection.castReply(reply, Long.class);
            }
        }
        journal.deleteBatch(batch.path());
        unansweredBatch = null;
    }

    private static boolean excludesExecution(ErrorReply error) {
        return ErrorCode.parseCode(error.message()) == ErrorCode.REQUEST_ID_EXPIRED
                || error.message().contains(UnknownPoolException.REASON_PREFIX);
    }

    /** The refusal of an ID from 1970 names the cluster's time. */
    private long readClockOffset(RespSocket socket) throws IOException {
        socket.sendCommands(List.<byte[][]>of(createCommand("CANCELREQUEST", "", generateRequestId(0))));
        OptionalLong clusterMillis = ServerConnection.receiveFinalReply(socket) instanceof ErrorReply error
                ? RequestIds.findSuggestedTime(error.message())
                : OptionalLong.empty();
        return clusterMillis.orElseGet(System::currentTimeMillis) - readMonotonicMillis();
    }

    private String generateRequestId(long timeMillis) {
        return new String(RequestIds.generateUuidV7(timeMillis, random), US_ASCII);
    }

    private static long readMonotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
