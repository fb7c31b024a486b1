package io.shardgate.peers;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.bench.driver.Dataset;
import io.shardgate.bench.driver.Outcome;
import io.shardgate.bench.driver.PlayerRecords;
import io.shardgate.bench.driver.Request;
import io.shardgate.bench.driver.Request.Answer;
import io.shardgate.protocol.Slots;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlayerRecordsTest {
    private final PlayerRecords records = new PlayerRecords(new Dataset(new Dataset.Parameters("test", 1024, 2, 0, 0)));

    @Test
    void acceptsCountersAsNumbersOrStrings() {
        Map<String, Object> profile = records.createProfile(7);
        profile.put("purchases", "3");
        assertThat(records.checkProfile(7, profile))
                .isEqualTo(Answer.createState(3, Dataset.INITIAL_GOLD, Request.NO_ITEM_TOTAL));
    }

    @Test
    void detectsWrongProfiles() {
        Map<String, Object> profile = records.createProfile(7);
        assertThat(records.checkProfile(8, profile).outcome()).isEqualTo(Outcome.CORRUPT);
        profile.put("gold", "1e18");
        assertThat(records.checkProfile(7, profile).outcome()).isEqualTo(Outcome.CORRUPT);
        profile.remove("gold");
        assertThat(records.checkProfile(7, profile).outcome()).isEqualTo(Outcome.CORRUPT);
        assertThat(records.checkProfile(7, Map.of()).outcome()).isEqualTo(Outcome.MISSING);
    }

    @Test
    void sumsValidInventories() {
        Map<String, Long> counters = Map.of("purchases", 5L, "gold", 9L);
        assertThat(records.checkInventory(counters, List.of("2", 3))).isEqualTo(Answer.createState(5, 9, 5));
        assertThat(records.checkInventory(counters, List.of(5)).outcome()).isEqualTo(Outcome.CORRUPT);
        assertThat(records.checkInventory(counters, List.of(6, -1)).outcome()).isEqualTo(Outcome.CORRUPT);
    }

    @Test
    void placesPlayersInTheGeneratorsShards() {
        for (int playerId = -1; playerId < 100; playerId++) {
            assertThat(Slots.getShardId(records.computeSlot(playerId), PeerCluster.SHARD_COUNT))
                    .isEqualTo(records.dataset().computeShardId(playerId, PeerCluster.SHARD_COUNT));
        }
        assertThat(IntStream.range(0, Slots.SLOT_COUNT).mapToObj(MongoDriver::formatSlot))
                .isSorted();
    }
}
