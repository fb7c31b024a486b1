package io.shardgate.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.protocol.command.PoolTable;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No token may keep a parent's entry after it has lost a child's, which a member before the split would then accept. */
class SplitTokenTest {
    private static final int CHILD_ID = ShardIds.getChildId(0, 0);
    private static final SessionToken EMPTY = SessionToken.createEmpty(1);

    @Test
    void mergeDropsTheParentTogetherWithAChildThatOnlyOneTokenHas() {
        SessionToken parentToken = EMPTY.raiseEntry(1, 3).raiseEntry(0, 5);
        SessionToken childToken = parentToken.raiseEntry(CHILD_ID, 9);

        assertThat(parentToken.mergeWith(childToken)).isEqualTo(EMPTY.raiseEntry(1, 3));
        assertThat(childToken.mergeWith(parentToken)).isEqualTo(EMPTY.raiseEntry(1, 3));
        assertThat(childToken.mergeWith(childToken)).isEqualTo(childToken);
    }

    @Test
    void fullTokenDropsTheParentTogetherWithAChild() {
        SessionToken token = EMPTY.raiseEntry(CHILD_ID, 9);
        for (int shardId = 1; token.getSequence(CHILD_ID) == 9; shardId++) {
            token = token.raiseEntry(shardId == 50 ? 0 : shardId, 5);
        }

        assertThat(token.getInheritedSequence(CHILD_ID)).isEqualTo(SessionToken.NO_SEQUENCE);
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
}
