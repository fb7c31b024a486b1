package io.shardgate.coordinator.recovery;

import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Shard;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.AdminResult.LostParts;
import io.shardgate.core.message.ReceiptMessage;
import io.shardgate.core.message.ReceiptMessage.ReceiptLookup;
import io.shardgate.core.message.ReceiptMessage.ReceiptReply;
import io.shardgate.core.message.ReceiptMessage.ReceiptScan;
import io.shardgate.core.topology.ReceiptCursor;
import io.shardgate.core.topology.TransactionPart;
import io.shardgate.core.topology.TransactionPart.Kind;
import io.shardgate.protocol.command.PoolTable;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the parts of committed transactions that forced recoveries have lost. Invariant: a part is looked up only after another part's receipt
 * was read, so it existed by then, and a running transaction is never listed.
 */
public final class TransactionChecks {
    private static final long RESEND_INTERVAL_MILLIS = 2_000;
    private static final long REPLY_TIMEOUT_MILLIS = 15_000;

    private final CoordinatorContext context;
    private final ClusterState state;
    private final Map<Long, PageCheck> checksByRequestId = new HashMap<>();

    TransactionChecks(CoordinatorContext context, ClusterState state) {
        this.context = context;
        this.state = state;
    }

    /** Returns {@link AdminResult.Pending} until the shards have answered. */
    public AdminResult checkPage(long requestId, @Nullable ReceiptCursor cursor) {
        checksByRequestId.values().removeIf(check -> context.getMillis() - check.deadlineMillis > REPLY_TIMEOUT_MILLIS);
        if (cursor == null) {
            return new LostParts(
                    List.of(),
                    state.getShards().stream()
                            .map(shard -> new ReceiptCursor(shard.id))
                            .toList(),
                    List.of(),
                    0,
                    false);
        }
        PageCheck check = checksByRequestId.computeIfAbsent(requestId, _ -> new PageCheck(requestId, cursor));
        if (!check.advanceCheck()) {
            return new AdminResult.Pending("the trades of shardId=" + cursor.shardId() + " are being checked");
        }
        checksByRequestId.remove(requestId);
        return new LostParts(
                selectLostWriters(check.missingParts),
                check.nextCursors,
                List.copyOf(check.uncheckedShardIds),
                check.watermarkMillis,
                check.lacksEarlyReceipts);
    }

    public void handleReply(ReceiptReply reply) {
        checksByRequestId.values().forEach(check -> check.handleReply(reply));
    }

    /** Returns the lost parts that write, of the attempts that have kept another write. All parts that one row names are in one page. */
    private static List<TransactionPart> selectLostWriters(List<TransactionPart> missingParts) {
        List<TransactionPart> lostWriters = new ArrayList<>();
        for (List<TransactionPart> parts : missingParts.stream()
                .collect(Collectors.groupingBy(
                        part -> ByteBuffer.wrap(part.attemptId()), LinkedHashMap::new, Collectors.toList()))
                .values()) {
            Optional<TransactionPart> lostHome = parts.stream()
                    .filter(part -> part.kind() == Kind.HOME || part.kind() == Kind.READING_HOME)
                    .findFirst();
            List<TransactionPart> writers = parts.stream()
                    .filter(part ->
                            part.kind() != Kind.READING_HOME && (lostHome.isPresent() || part.kind() != Kind.PEER))
                    .map(part -> lostHome.filter(TransactionPart::isUncertain).isPresent() ? part.asUncertain() : part)
                    .toList();
            Set<ByteBuffer> lostKeys =
                    writers.stream().map(part -> ByteBuffer.wrap(part.key())).collect(Collectors.toSet());
            for (TransactionPart part : writers) {
                if (part.otherKeys().stream().anyMatch(key -> !lostKeys.contains(ByteBuffer.wrap(key)))) {
                    lostWriters.add(part);
                } else if (!part.otherKeys().isEmpty() && writers.stream().anyMatch(TransactionPart::isUncertain)) {
                    lostWriters.add(part.asUncertain());
                }
            }
        }
        return lostWriters;
    }

    private final class PageCheck {
        private final ReceiptCursor cursor;
        private final List<TransactionPart> missingParts = new ArrayList<>();
        private final List<ReceiptCursor> nextCursors = new ArrayList<>();
        private final Set<Integer> uncheckedShardIds = new TreeSet<>();
        private final Map<Integer, ReceiptMessage> openQueriesByShardId = new TreeMap<>();
        private final long scanId;
        private final long lookupId;
        private long deadlineMillis = context.getMillis() + REPLY_TIMEOUT_MILLIS;
        private long resendMillis;
        private long watermarkMillis;
        private boolean lacksEarlyReceipts;

        PageCheck(long requestId, ReceiptCursor cursor) {
            this.cursor = cursor;
            scanId = requestId;
            lookupId = ~requestId;
            if (state.isSplit(cursor.shardId())) {
                // Each descendant has the rows of its slots, under the same keys.
                state.listOverlappingShards(cursor.shardId())
                        .forEach(shard -> nextCursors.add(new ReceiptCursor(shard.id, cursor.fromKey())));
            } else {
                openQueriesByShardId.put(cursor.shardId(), new ReceiptScan(scanId, cursor));
            }
        }

        /** Returns whether every query is answered or given up. */
        boolean advanceCheck() {
            if (context.getMillis() >= resendMillis) {
                resendMillis = context.getMillis() + RESEND_INTERVAL_MILLIS;
                openQueriesByShardId.entrySet().removeIf(query -> !sendQuery(query.getKey(), query.getValue()));
            }
            return openQueriesByShardId.isEmpty();
        }

        void handleReply(ReceiptReply reply) {
            ReceiptMessage query = openQueriesByShardId.get(reply.shardId());
            if (query == null || reply.queryId() != (query instanceof ReceiptScan ? scanId : lookupId)) {
                return;
            }
            openQueriesByShardId.remove(reply.shardId());
            watermarkMillis = Math.max(watermarkMillis, reply.watermarkMillis());
            lacksEarlyReceipts |= reply.lacksEarlyReceipts();
            deadlineMillis = context.getMillis() + REPLY_TIMEOUT_MILLIS;
            if (query instanceof ReceiptLookup) {
                missingParts.addAll(reply.parts());
                return;
            }
            if (reply.nextKey() != null) {
                nextCursors.add(new ReceiptCursor(cursor.shardId(), reply.nextKey()));
            }
            PoolTable table = state.createPoolTable()
                    .withShards(
                            state.getShards().stream().map(shard -> shard.id).toList());
            reply.parts().stream()
                    .collect(Collectors.groupingBy(part -> table.computeShardId(part.key())))
                    .forEach((shardId, parts) ->
                            openQueriesByShardId.put(shardId, new ReceiptLookup(lookupId, shardId, parts)));
            resendMillis = 0;
        }

        /** Returns false if the shard is given up. */
        private boolean sendQuery(int shardId, ReceiptMessage query) {
            Shard shard = state.findShard(shardId);
            Group group = shard == null
                    ? null
                    : state.getGroups().get(shard.getRoute().groupId());
            if (group == null || !group.isServing() || context.getMillis() > deadlineMillis) {
                uncheckedShardIds.add(shardId);
                return false;
            }
            group.sendToPrimary(query);
            return true;
        }
    }
}
