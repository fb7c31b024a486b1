package io.shardgate.coordinator.balance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.shardgate.coordinator.balance.BalanceModel.GroupEstimate;
import io.shardgate.coordinator.balance.BalanceModel.ShardEstimate;
import io.shardgate.core.admin.BalancerPlan.PlannedMove;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadPlannerTest {
    private static final int MAX_MOVES_PER_GROUP = 2;

    @Test
    void dominantShardAndItsNegligibleNeighborsStay() {
        double[] loads = {9_000, 300, 300, 50, 50, 50};
        assertThat(balanceUntilStable(loads, new int[] {0, 1, 2, 0, 0, 0}, 3)).isZero();
    }

    @Test
    void twoBusyShardsAreSeparatedAlthoughNeitherFitsAtFirst() {
        double[] loads = new double[38];
        int[] owners = new int[38];
        Arrays.fill(loads, 100);
        Arrays.setAll(owners, shardId -> shardId < 2 ? 0 : 1 + shardId % 4);
        Arrays.fill(loads, 0, 2, 700);

        balanceUntilStable(loads, owners, 5);

        assertThat(createModel(loads, owners, 5).getImbalance()).isLessThan(LoadPlanner.LIMIT_RATIO);
    }

    @Test
    void smallerOfTwoEquallyBusyShardsMoves() {
        GroupEstimate source = new GroupEstimate(0, 1);
        source.addShard(new ShardEstimate(0, 1_000, 1_000, 9_000_000, true));
        source.addShard(new ShardEstimate(1, 1_000, 1_000, 1_000_000, true));
        List<GroupEstimate> groups = List.of(source, new GroupEstimate(1, 1), new GroupEstimate(2, 1));

        assertThat(planMoves(new BalanceModel(groups, 0, (_, target) -> target.groupId != 1)))
                .extracting(PlannedMove::shardId, PlannedMove::targetGroupId)
                .containsExactly(tuple(1, 2));
    }

    @Test
    void regionalShiftsEndBelowTheLimit() {
        Random random = new Random(1);
        for (int trial = 0; trial < 500; trial++) {
            int groupCount = random.nextInt(3, 65);
            int busyGroupCount = random.nextInt(1, groupCount / 3 + 1);
            int[] owners = new int[8 * groupCount];
            double[] loads = new double[owners.length];
            Arrays.setAll(owners, shardId -> shardId % groupCount);
            Arrays.setAll(loads, shardId -> random.nextExponential() * (owners[shardId] < busyGroupCount ? 500 : 100));
            double meanLoad = Arrays.stream(loads).sum() / groupCount;

            balanceUntilStable(loads, owners, groupCount);

            if (Arrays.stream(loads).allMatch(load -> load < LoadPlanner.LIMIT_RATIO * meanLoad)) {
                assertThat(createModel(loads, owners, groupCount).getImbalance())
                        .as("trial=%d", trial)
                        .isLessThan(LoadPlanner.LIMIT_RATIO);
            }
        }
    }

    /** Applies the planner's moves to {@code owners} until it plans none, and returns their number. */
    private static int balanceUntilStable(double[] loads, int[] owners, int groupCount) {
        int moveCount = 0;
        while (true) {
            List<PlannedMove> moves = planMoves(createModel(loads, owners, groupCount));
            if (moves.isEmpty()) {
                return moveCount;
            }
            moves.forEach(move -> owners[move.shardId()] = move.targetGroupId());
            moveCount += moves.size();
            assertThat(moveCount).isLessThan(loads.length);
        }
    }

    private static List<PlannedMove> planMoves(BalanceModel model) {
        new LoadPlanner(model).planMoves(true);
        return model.plannedMoves;
    }

    private static BalanceModel createModel(double[] loads, int[] owners, int groupCount) {
        List<GroupEstimate> groups = IntStream.range(0, groupCount)
                .mapToObj(groupId -> new GroupEstimate(groupId, MAX_MOVES_PER_GROUP))
                .toList();
        for (int shardId = 0; shardId < loads.length; shardId++) {
            groups.get(owners[shardId])
                    .addShard(new ShardEstimate(shardId, loads[shardId], loads[shardId], 1_000, true));
        }
        return new BalanceModel(groups, 0, (_, _) -> true);
    }
}
