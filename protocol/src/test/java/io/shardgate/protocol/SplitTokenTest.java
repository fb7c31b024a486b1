package io.shardgate.protocol;

import static io.shardgate.protocol.FoldedSequences.discardIfFolded;
import static io.shardgate.protocol.SessionToken.NO_SEQUENCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.protocol.command.PoolTable;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No token may keep a parent's entry after it has lost a child's, which a member before the split would then accept. */
class SplitTokenTest {
    private static final long DEFAULT_ENTRY = SessionSummaries.markEviction(SessionSummaries.INITIAL);
    private static final int CHILD_ID = ShardIds.getChildId(0, 0);
    private static final SessionToken EMPTY = SessionToken.createEmpty(1);

    @Test
    void mergeOfRandomTokensCoversBothInEveryShard() {
        SplittableRandom random = new SplittableRandom(1);
        int[] shardIds = {0, 1, CHILD_ID, ShardIds.getChildId(0, 1), ShardIds.getChildId(CHILD_ID, 1)};
        for (int iteration = 0; iteration < 20_000; iteration++) {
            SessionToken first = createRandomToken(random, shardIds);
            SessionToken second = createRandomToken(random, shardIds);
            SessionToken merged = first.mergeWith(second);
            for (int shardId : shardIds) {
                long firstEntry = first.getInheritedSequence(shardId);
                long secondEntry = second.getInheritedSequence(shardId);
                long entry = merged.getInheritedSequence(shardId);
                if (firstEntry == NO_SEQUENCE && secondEntry == NO_SEQUENCE) {
                    assertThat(entry).isEqualTo(NO_SEQUENCE);
                } else if (discardIfFolded(firstEntry) == NO_SEQUENCE || discardIfFolded(secondEntry) == NO_SEQUENCE) {
                    assertThat(FoldedSequences.isFolded(entry)).isTrue();
                } else {
                    assertThat(entry).isEqualTo(Math.max(firstEntry, secondEntry));
                }
            }
        }
    }

    @Test
    void foldThatEvictsAChildDropsTheKeptParent() {
        SessionToken token = EMPTY.raiseEntry(CHILD_ID, 9);
        for (int shardId = 0; shardId < 100; shardId++) {
            token = token.raiseEntry(shardId, 5);
        }

        assertThat(token.foldOtherEntries(0).getInheritedSequence(CHILD_ID)).isEqualTo(DEFAULT_ENTRY);
    }

    @Test
    void noUpdateOfAFullTokenLetsAParentAnswerBelowItsChild() {
        SplittableRandom random = new SplittableRandom(1);
        for (int iteration = 0; iteration < 2_000; iteration++) {
            SessionToken token = EMPTY.raiseEntry(0, 5).raiseEntry(CHILD_ID, 9);
            for (int count = random.nextInt(150); count > 0; count--) {
                token = token.raiseEntry(random.nextInt(10) == 0 && token.getSequence(0) == 5 ? 0 : count, 5);
            }
            int shardId = random.nextInt(3);

            SessionToken updated = switch (random.nextInt(3)) {
                case 0 -> token.foldOtherEntries(shardId);
                case 1 -> token.addParticipant(shardId, 5);
                default -> token.mergeWith(token.foldOtherEntries(shardId));
            };

            assertThat(updated.allowsTokenRead(0)).as("iteration=%d", iteration).isFalse();
        }
    }

    @Test
    void fullTokenDropsTheParentTogetherWithAChild() {
        SessionToken token = EMPTY.raiseEntry(CHILD_ID, 9);
        for (int shardId = 1; token.getSequence(CHILD_ID) == 9; shardId++) {
            token = token.raiseEntry(shardId == 50 ? 0 : shardId, 5);
        }

        assertThat(token.getInheritedSequence(CHILD_ID)).isEqualTo(DEFAULT_ENTRY);
    }

    @Test
    void splitShardsHaveEachSlotOfAPoolOnce() {
        PoolTable table = PoolTable.createInitial(ClusterIds.createClusterId(2, true, 1), 2)
                .withPool("eu", 3)
                .withShards(List.of(ShardIds.getChildId(ShardIds.getChildId(3, 1), 0)));
        PoolTable.Pool pool = table.getPool(1);

        assertThat(table.listShardIds()).containsExactly(0, 1, 2, 16_387, 81_923, 98_307, 4);
        for (int slot : IntStream.range(0, Slots.SLOT_COUNT).toArray()) {
            assertThat(table.listShardIds().stream()
                            .skip(2)
                            .filter(shardId -> table.getSlots(shardId).containsSlot(slot)))
                    .containsExactly(table.getShardId(pool, slot));
        }
    }

    private static SessionToken createRandomToken(SplittableRandom random, int[] shardIds) {
        SessionToken token = EMPTY;
        for (int shardId : shardIds) {
            long sequence = random.nextLong(10);
            long[] entries = {NO_SEQUENCE, sequence, sequence, FoldedSequences.foldSequence(sequence)};
            token = token.raiseEntry(shardId, entries[random.nextInt(entries.length)]);
        }
        return token;
    }
}
