package io.shardgate.coordinator.recovery;

import static java.util.Objects.requireNonNull;

import io.shardgate.coordinator.recovery.HoldingsSurvey.Answer;
import io.shardgate.core.message.RecoveryMessage.CommitKeptLog;
import io.shardgate.core.message.RecoveryMessage.FetchStore;
import io.shardgate.core.message.RecoveryMessage.Holdings;
import io.shardgate.core.message.RecoveryMessage.ShardView;
import io.shardgate.core.message.RecoveryMessage.StoreView;
import io.shardgate.core.topology.Member;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A store from which a forced recovery can continue a shard at {@code sequence}.
 *
 * @param committedSequence the writes up to this one are known to have committed
 * @param commitIndex the index up to which the holder's log must take effect before the store has {@code sequence}
 * @param needsFetch the new primary must copy the store before it is appointed
 */
record ShardCopy(
        Answer holder,
        int shardId,
        long storeMoveId,
        long sequence,
        long committedSequence,
        long commitIndex,
        boolean needsFetch) {
    /** No proven history reuses a sequence, so the highest one has the most writes of the latest history. */
    private static final Comparator<ShardCopy> PREFERENCE = Comparator.comparing(
                    (ShardCopy copy) -> copy.holder().isHistoryProven())
            .thenComparingLong(ShardCopy::sequence)
            .thenComparing(copy -> !copy.needsFetch());

    /** Returns the copy with the most writes, in any group, if {@code primary} is appointed. */
    static @Nullable ShardCopy findBestCopy(int shardId, Answer primary, List<Answer> answers) {
        return answers.stream()
                .flatMap(holder -> holder.listStores(shardId).stream().map(store -> createCopy(primary, holder, store)))
                .max(PREFERENCE.thenComparing(copy -> copy.holder().node().equals(primary.node())))
                .orElse(null);
    }

    private static ShardCopy createCopy(Answer primary, Answer holder, StoreView store) {
        // An uncertain log takes effect only with the appointment. No store is deleted before its shard has a live
        // owner.
        boolean isInPlace = holder.node().equals(primary.node())
                && (store.isRetained()
                        || (store.lastUseIndex() > 0 && !holder.holdings().isKeptLogCertain()));
        long sequence =
                isInPlace || canCommitLog(primary, holder, store) ? store.sequence() : store.committedSequence();
        boolean isRepairSource = isRepairSource(primary, holder, store);
        if (isRepairSource) {
            sequence = Math.max(
                    sequence, requireNonNull(primary.findView(store.shardId())).sequence());
        }
        return new ShardCopy(
                holder,
                store.shardId(),
                store.storeMoveId(),
                sequence,
                store.committedSequence(),
                store.lastUseIndex() > 0
                        ? store.lastUseIndex()
                        : holder.holdings().keptEnd().index(),
                !isInPlace && !isRepairSource);
    }

    /** Returns whether the primary's store is damaged, but its log continues that of {@code holder}, which will repair it. */
    private static boolean isRepairSource(Answer primary, Answer holder, StoreView store) {
        ShardView view = primary.findView(store.shardId());
        return holder.isMemberOf(primary.group())
                && view != null
                && view.sequence() >= 0
                && view.storeMoveId() == store.storeMoveId()
                && primary.listStores(store.shardId()).stream()
                        .noneMatch(own -> own.storeMoveId() == store.storeMoveId())
                && holder.holdings().keptEnd().index() + 1 >= primary.holdings().firstIndex();
    }

    /** Returns whether the kept log of {@code holder} is a prefix of the history that the recovery keeps, or serves no group. */
    private static boolean canCommitLog(Answer primary, Answer holder, StoreView store) {
        if (holder.memberGroup() == null) {
            return holder.node().getHeartbeat().route() == null;
        }
        return holder.isMemberOf(primary.group())
                && (!holder.node().equals(primary.node()) || store.lastUseIndex() > 0)
                && holder.holdings().isKeptLogCertain();
    }

    void requestFetch(Answer primary) {
        if (sequence > committedSequence) {
            requestCommit();
        } else {
            sendFetch(primary, sequence, false);
        }
    }

    /** Returns whether the log of {@code other} may continue this copy, and has no store as recent into which it could replay. */
    boolean mayBeContinuedBy(Answer other) {
        ShardView view = other.findView(shardId);
        return holder.isHistoryProven()
                && other.memberGroup() != null
                && view != null
                && view.releasedSequence() > sequence
                && other.listStores(shardId).stream().allMatch(store -> store.committedSequence() < committedSequence);
    }

    void requestReplay(Answer logHolder) {
        Holdings holdings = holder.holdings();
        // Only a node of this release that has no primary reports its term starts.
        boolean canCommit = !holdings.termStarts().isEmpty() && holdings.commitIndex() < commitIndex;
        long sharedSequence = findSharedSequence(logHolder);
        if (canCommit && holdings.isKeptLogCertain() && sequence > committedSequence) {
            requestCommit();
        } else if (canCommit && sharedSequence > committedSequence) {
            holder.node()
                    .sendMessage(new CommitKeptLog(
                            holdings.incarnation(), holdings.term(), commitIndex, shardId, sharedSequence));
        } else {
            sendFetch(logHolder, committedSequence, true);
        }
    }

    /** Returns the last sequence of this copy that, by the log of {@code member}, stands for no write of another history. */
    long findUniqueSequence(Answer member) {
        ShardView view = member.findView(shardId);
        return Math.max(committedSequence, view == null ? 0 : Math.min(sequence, view.uniqueSequence()));
    }

    /** The history of {@code logHolder} went further than this copy, so it has each write whose unique sequence it did not skip. */
    private long findSharedSequence(Answer logHolder) {
        long uniqueSequence = findUniqueSequence(holder);
        return requireNonNull(logHolder.findView(shardId)).lostRanges().stream()
                .filter(range -> uniqueSequence <= range.last())
                .mapToLong(range -> range.firstRefused() - 1)
                .reduce(uniqueSequence, Math::min);
    }

    private void requestCommit() {
        holder.node()
                .sendMessage(new CommitKeptLog(
                        holder.holdings().incarnation(), holder.holdings().term(), commitIndex));
    }

    private void sendFetch(Answer receiver, long minSequence, boolean precedesReleasedStore) {
        receiver.node()
                .sendMessage(new FetchStore(
                        receiver.holdings().incarnation(),
                        receiver.holdings().term(),
                        new Member(
                                holder.holdings().nodeId(),
                                holder.node().getHeartbeat().address()),
                        shardId,
                        storeMoveId,
                        minSequence,
                        precedesReleasedStore));
    }
}
