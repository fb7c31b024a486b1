package io.shardgate.simulator.check;

import static io.shardgate.simulator.runtime.ValueFormatter.formatValue;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.shardgate.core.message.BackupMessage.DownloadRequest;
import io.shardgate.core.message.DataMessage;
import io.shardgate.core.message.DataMessage.DataRefusal;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.message.SampleIds;
import io.shardgate.protocol.FoldedSequences;
import io.shardgate.protocol.RequestIds;
import io.shardgate.protocol.ShardIds;
import io.shardgate.protocol.command.CommandTable;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.CommitCommands;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskObserver;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.NetworkObserver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Checks each answer of a storage node, and each applied batch, against the history of its shard (P2 to P5). */
public final class ShardChecker implements NetworkObserver, DiskObserver {
    /** A router sends requests with this ID only to learn routes, and ignores their replies. */
    private static final long PROBE_CALL_ID = 0;

    /** Its store stays at sequence 0 while it receives the rows of an archive. */
    private record Download(Host host, int shardId) {}

    private record CallKey(long connectionId, long callId) {}

    /** {@code shownSequence} is the highest sequence in any reply of the shard before the request, or the first with its read ID, arrived. */
    private record Call(DataRequest request, long shownSequence) {}

    private record Cancellation(CallKey callKey, Host host) {}

    private record Epoch(long generation, long term) implements Comparable<Epoch> {
        @Override
        public int compareTo(Epoch other) {
            return generation != other.generation
                    ? Long.compare(generation, other.generation)
                    : Long.compare(term, other.term);
        }
    }

    private static final class ShardHistory {
        final Map<Epoch, Host> writersByEpoch = new HashMap<>();
        final Map<Long, Integer> groupIdsByGeneration = new HashMap<>();
        final TreeMap<Long, Epoch> epochsBySequence = new TreeMap<>();

        /** Used only in a root, because a retry can reach any of its descendants. */
        final Map<String, Long> sequencesByRequestId = new HashMap<>();

        final Map<Long, Long> digestsBySequence = new HashMap<>();
        long shownSequence;
    }

    private final Set<Download> downloads = new HashSet<>();
    private final Map<CallKey, Call> calls = new HashMap<>();
    private final Map<Long, Long> shownSequencesByReadId = new HashMap<>();
    private final Map<Integer, ShardHistory> historiesByShardId = new HashMap<>();
    /** For each cancelled ID, the deliveries of its cancellation that may have been executed, in their order. */
    private final Map<String, List<Cancellation>> cancellationsById = new HashMap<>();

    private BiPredicate<Integer, Long> lossTest = (_, _) -> false;
    private boolean hasChildren;

    /** {@code lossTest} takes a shard ID and a sequence. If it accepts them, that write's request ID may run again. */
    public void setLossTest(BiPredicate<Integer, Long> lossTest) {
        this.lossTest = lossTest;
    }

    /** Returns the highest sequence of the shard in any reply so far. */
    public long getShownSequence(int shardId) {
        return getHistory(shardId).shownSequence;
    }

    /** Like {@link #getShownSequence}, for all shards that {@code isIncluded} accepts. */
    public long getMaxShownSequence(IntPredicate isIncluded) {
        return historiesByShardId.entrySet().stream()
                .filter(entry -> isIncluded.test(entry.getKey()))
                .mapToLong(entry -> entry.getValue().shownSequence)
                .max()
                .orElse(0);
    }

    /** Returns the digest of a store that has been at {@code sequence}, if any has. */
    @Nullable
    Long findDigest(int shardId, long sequence) {
        return getHistory(shardId).digestsBySequence.get(sequence);
    }

    /** Allows other rows at one sequence, whose write a forced recovery replaces. */
    public void forgetRows(int shardId, long sequence) {
        getHistory(shardId).digestsBySequence.remove(sequence);
    }

    /** Allows a new sequence for a write that a forced recovery has kept without proof of its commit. */
    public void forgetSequence(int shardId, String requestId) {
        getHistory(ShardIds.getRootId(shardId)).sequencesByRequestId.remove(requestId);
    }

    @Override
    public void handleDelivery(Envelope envelope) {
        if (envelope.message() instanceof DownloadRequest download) {
            download.shardIds().forEach(shardId -> downloads.add(new Download(envelope.receiver(), shardId)));
        }
        if (envelope.message() instanceof DataRequest request && request.callId() != PROBE_CALL_ID) {
            CallKey callKey = new CallKey(envelope.connectionId(), request.callId());
            listCancellations(request).add(new Cancellation(callKey, envelope.receiver()));
            long shownSequence = hasChildren
                    ? getMaxShownSequence(shardId -> ShardIds.haveCommonSlots(shardId, request.shardId()))
                    : getHistory(request.shardId()).shownSequence;
            calls.put(
                    callKey,
                    new Call(
                            request,
                            request.readId() == 0 || SampleIds.isSampleId(request.readId())
                                    ? shownSequence
                                    : shownSequencesByReadId.computeIfAbsent(request.readId(), _ -> shownSequence)));
        }
    }

    @Override
    public void handleSend(Envelope envelope) {
        if (envelope.message() instanceof DataRefusal refusal && refusal.callId() != PROBE_CALL_ID) {
            Call call = removeCall(envelope, refusal.callId());
            if (refusal.reason() != RefusalReason.OUTCOME_UNKNOWN) {
                listCancellations(call.request())
                        .remove(new Cancellation(
                                new CallKey(envelope.connectionId(), refusal.callId()), envelope.sender()));
            }
        } else if (envelope.message() instanceof DataReply reply && reply.callId() != PROBE_CALL_ID) {
            Call call = removeCall(envelope, reply.callId());
            StorageHost host = (StorageHost) envelope.sender();
            ShardHistory history = getHistory(call.request().shardId());
            byte[] requestId = call.request().requestId();
            if (requestId == null) {
                checkRead(host, call, reply);
            } else if (!isRequestIdRefusal(reply.reply()) && !isUpgradeRefusal(reply.reply())) {
                if (!mayBeLateCancellation(envelope, call.request(), reply)) {
                    checkWrite(host, history, new String(requestId, ISO_8859_1), call.request(), reply);
                } else if (!reply.isDuplicate()) {
                    // A retry that has joined its original shares that reply, whatever epoch it names.
                    checkWriter(host, history, call.request(), reply);
                }
            }
            history.shownSequence = Math.max(history.shownSequence, reply.sequence());
        }
    }

    @Override
    public void handleStoreState(Host host, int shardId, long sequence, long digest) {
        if (sequence == 0 && downloads.contains(new Download(host, shardId))) {
            return;
        }
        Long firstDigest = getHistory(shardId).digestsBySequence.putIfAbsent(sequence, digest);
        if (firstDigest != null && firstDigest != digest) {
            throw new InvariantViolation(
                    "EqualReplicas", host + " has different rows for shardId=" + shardId + " at sequence=" + sequence);
        }
    }

    private Call removeCall(Envelope envelope, long callId) {
        Call call = calls.remove(new CallKey(envelope.connectionId(), callId));
        if (call == null) {
            throw new InvariantViolation("SingleAnswerPerRequest", formatValue(envelope));
        }
        return call;
    }

    /**
     * The cancellation of an ID that has run, or that is cancelled already, logs nothing, and replies the node's current sequence. A delivery
     * has logged it if it is the first that was not refused, and each later one still waits on the same host.
     */
    private boolean mayBeLateCancellation(Envelope envelope, DataRequest request, DataReply reply) {
        List<Cancellation> cancellations = listCancellations(request);
        return !cancellations.isEmpty()
                && (new String(reply.reply(), ISO_8859_1).equals(":0\r\n")
                        || !cancellations
                                .getFirst()
                                .callKey()
                                .equals(new CallKey(envelope.connectionId(), reply.callId()))
                        || cancellations.stream()
                                .skip(1)
                                .anyMatch(later -> !later.host().equals(envelope.sender())
                                        || !calls.containsKey(later.callKey())));
    }

    /** Returns a new list unless {@code request} is a cancellation. */
    private List<Cancellation> listCancellations(DataRequest request) {
        return CommandTable.findType(request.arguments()[0]) == CommandType.CANCELREQUEST
                ? cancellationsById.computeIfAbsent(
                        new String(request.arguments()[2], ISO_8859_1), _ -> new ArrayList<>())
                : new ArrayList<>();
    }

    /** It logs nothing either, and leaves the request ID unused. */
    private static boolean isUpgradeRefusal(byte[] reply) {
        return reply[0] == '-' && new String(reply, ISO_8859_1).contains("needs format level");
    }

    private static boolean isRequestIdRefusal(byte[] reply) {
        return reply[0] == '-'
                && (new String(reply, ISO_8859_1).startsWith("-REQID") || RequestIds.findTimeRefusal(reply) != null);
    }

    /** Of the commands of two-phase commit, only a decision uses its request ID. The others are idempotent by their attempt ID, and a cancellation by the cancelled ID. */
    private static boolean usesRequestId(DataRequest request, DataReply reply) {
        CommandType type = CommandTable.findType(request.arguments()[0]);
        return type == CommandType.TXNDECIDE
                ? !CommitCommands.isRetryError(reply.reply())
                : type == null || !(CommitCommands.isCommitCommand(type) || type == CommandType.CANCELREQUEST);
    }

    private static void checkRead(StorageHost host, Call call, DataReply reply) {
        DataRequest request = call.request();
        boolean isFresh = request.isFresh()
                || request.tokenSequence() == DataMessage.NO_SEQUENCE
                || FoldedSequences.isFolded(request.tokenSequence());
        // The hint is 0 if the shard left the node while a worker thread ran the read.
        long position = reply.hints().committedSequence();
        if (position != 0
                && position
                        < Math.max(
                                Math.max(
                                        FoldedSequences.getRequiredSequence(request.tokenSequence()),
                                        request.floorSequence()),
                                reply.sequence())) {
            throw createViolation("TokenRead", host, request, reply);
        }
        if (isFresh && reply.sequence() < call.shownSequence()) {
            throw createViolation(
                    "FreshRead", host + " missed sequence=" + call.shownSequence() + " and", request, reply);
        }
    }

    private void checkWrite(
            StorageHost host, ShardHistory history, String requestId, DataRequest request, DataReply reply) {
        Long firstSequence = usesRequestId(request, reply)
                ? getHistory(ShardIds.getRootId(request.shardId()))
                        .sequencesByRequestId
                        .put(requestId, reply.sequence())
                : null;
        if (firstSequence != null
                && firstSequence != reply.sequence()
                && !lossTest.test(request.shardId(), firstSequence)) {
            throw createViolation("AtMostOnceWrite", host + " had sequence=" + firstSequence + " and", request, reply);
        }
        if (reply.isDuplicate()) {
            return;
        }
        checkWriter(host, history, request, reply);
        Epoch epoch = new Epoch(request.generation(), request.term());
        Map.Entry<Long, Epoch> previous = history.epochsBySequence.lowerEntry(reply.sequence());
        Map.Entry<Long, Epoch> next = history.epochsBySequence.higherEntry(reply.sequence());
        if (history.epochsBySequence.put(reply.sequence(), epoch) != null
                || (previous != null && previous.getValue().compareTo(epoch) > 0)
                || (next != null && next.getValue().compareTo(epoch) < 0)) {
            throw createViolation("UniqueSequenceInEpochOrder", host, request, reply);
        }
    }

    private static void checkWriter(StorageHost host, ShardHistory history, DataRequest request, DataReply reply) {
        Epoch epoch = new Epoch(request.generation(), request.term());
        if (reply.hints().term() > request.term()
                || !host.equals(history.writersByEpoch.computeIfAbsent(epoch, _ -> host))
                || host.getGroupId()
                        != history.groupIdsByGeneration.computeIfAbsent(request.generation(), _ -> host.getGroupId())) {
            throw createViolation("SingleWriterPerEpoch", host, request, reply);
        }
    }

    private static InvariantViolation createViolation(
            String invariant, Object subject, DataRequest request, DataReply reply) {
        return new InvariantViolation(
                invariant, subject + " answered " + formatValue(request) + " with " + formatValue(reply));
    }

    private ShardHistory getHistory(int shardId) {
        hasChildren |= !ShardIds.isRoot(shardId);
        return historiesByShardId.computeIfAbsent(shardId, _ -> new ShardHistory());
    }
}
