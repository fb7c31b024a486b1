package io.shardgate.core.admin;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.topology.ReceiptCursor;
import io.shardgate.core.topology.TransactionPart;
import java.util.List;
import java.util.stream.Stream;

/** The answer to an {@link AdminCommand}. */
public sealed interface AdminResult {
    /** This coordinator is not the elected one. */
    @Tag(1)
    record NotElected() implements AdminResult {}

    /** The command has not finished. Repeat the request; on giving up, show {@code reason}. */
    @Tag(2)
    record Pending(@Tag(1) String reason) implements AdminResult {}

    @Tag(3)
    record Failed(@Tag(1) String reason) implements AdminResult {}

    @Tag(4)
    record Done(@Tag(1) String summary) implements AdminResult {}

    /** {@code furtherGroupIds} are the other groups of the same three processes. */
    @Tag(5)
    record GroupAdded(@Tag(1) int groupId, @Tag(2) List<Integer> furtherGroupIds) implements AdminResult {
        public GroupAdded(int groupId) {
            this(groupId, List.of());
        }

        public List<Integer> listGroupIds() {
            return Stream.concat(Stream.of(groupId), furtherGroupIds.stream()).toList();
        }
    }

    @Tag(6)
    record Status(@Tag(1) ClusterStatus status) implements AdminResult {}

    @Tag(7)
    record Move(@Tag(1) MoveStatus move) implements AdminResult {}

    @Tag(8)
    record Moves(@Tag(1) List<MoveStatus> moves) implements AdminResult {}

    @Tag(9)
    record Balancer(@Tag(1) BalancerStatus balancer) implements AdminResult {}

    @Tag(100)
    record Plan(@Tag(1) BalancerPlan plan) implements AdminResult {}

    @Tag(value = 480, level = 4)
    record Backup(@Tag(1) BackupStatus backup) implements AdminResult {}

    @Tag(20)
    record Recovery(@Tag(1) RecoveryPreview preview) implements AdminResult {}

    @Tag(430)
    record Restored(@Tag(1) long clusterId) implements AdminResult {}

    /**
     * The parts that forced recoveries have lost, among those that one page of receipts names.
     *
     * @param nextCursors what remains to be checked in place of the command's cursor
     * @param uncheckedShardIds the shards that have not answered
     * @param watermarkMillis the attempts before this time may have no receipts
     * @param lacksEarlyReceipts whether trades from before the format level of receipts may follow the watermark
     */
    @Tag(560)
    record LostParts(
            @Tag(1) List<TransactionPart> parts,
            @Tag(2) List<ReceiptCursor> nextCursors,
            @Tag(3) List<Integer> uncheckedShardIds,
            @Tag(4) long watermarkMillis,
            @Tag(620) boolean lacksEarlyReceipts)
            implements AdminResult {}
}
