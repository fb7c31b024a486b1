package io.shardgate.storage.replication;

import io.shardgate.core.message.ControlMessage.ForcedRecovery;
import io.shardgate.core.message.ControlMessage.RecoveredStore;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.storage.log.ControlEntry.DroppedShard;
import io.shardgate.storage.log.ControlEntry.RecoveredShard;
import io.shardgate.storage.log.ControlEntry.RecoveryBegin;
import io.shardgate.storage.log.ReplicatedLog;
import io.shardgate.storage.state.MemberData;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the log of the member that a forced recovery appoints into the group's history. */
final class RecoveredLog {
    private final MemberData data;
    private final ForcedRecovery recovery;

    /** Removes the entries that a later term had replaced. */
    RecoveredLog(MemberData data, ForcedRecovery recovery) {
        this.data = data;
        this.recovery = recovery;
        long keptIndex = recovery.keptEnd().index();
        if (keptIndex > data.log().getLastIndex()
                || data.log().getTerms().getTerm(keptIndex)
                        != recovery.keptEnd().term()) {
            throw new IllegalStateException(
                    "the log, with lastIndex=" + data.log().getLastIndex() + ", lacks keptEnd=" + recovery.keptEnd());
        }
        data.log().truncateAfter(keptIndex, data.state().getKnownCommitIndex());
    }

    /**
     * Takes the next step, and returns whether the kept entries and RecoveryBegin have taken effect. They commit without a
     * follower, because a follower may need a snapshot of the result. The term's TermBegin follows, and needs a follower.
     */
    boolean advanceRecovery() {
        ReplicatedLog log = data.log();
        long keptIndex = recovery.keptEnd().index();
        data.state().advanceCommit(Math.min(log.getDurableIndex(), keptIndex + 1));
        if (data.state().getCommitIndex() == keptIndex && log.getLastIndex() == keptIndex) {
            log.appendEntry(new LogEntry(
                    data.member().getTerm(),
                    createEntry().encodePayload(data.state().getFormatLevel())));
            log.submitBatch();
        }
        return data.state().getCommitIndex() > keptIndex;
    }

    private RecoveryBegin createEntry() {
        return new RecoveryBegin(
                recovery.stores().stream().map(RecoveredLog::createKeptShard).toList(),
                recovery.droppedRoutes().stream()
                        .map(route -> new DroppedShard(route, findOwner(route)))
                        .toList(),
                recovery.highestMoveId());
    }

    private static RecoveredShard createKeptShard(RecoveredStore store) {
        List<SequenceRange> ranges = store.lostRanges();
        return new RecoveredShard(
                store.route().shardId(), store.route().generation(), store.storeMoveId(), ranges.getLast(), ranges);
    }

    private @Nullable GroupRoute findOwner(ShardRoute route) {
        return recovery.groups().stream()
                .filter(group -> group.groupId() == route.groupId())
                .findFirst()
                .orElse(null);
    }
}
