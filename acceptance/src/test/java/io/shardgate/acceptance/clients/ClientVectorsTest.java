package io.shardgate.acceptance.clients;

import static io.shardgate.acceptance.fixture.RunningCommand.CHECKOUT_DIRECTORY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.protocol.SessionToken;
import io.shardgate.protocol.SlotRange;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.PoolTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** The vectors that the Node and Python clients are tested against equal the results of the router's own classes. */
@Tag("quick")
class ClientVectorsTest {
    private static final long CLUSTER_ID = 0x7123_4567_89AB_CDEFL;
    private static final List<Integer> CHILD_IDS = List.of(16_384, 98_306, 16_387, 114_695);

    @Test
    void vectorsMatchTheProtocolClasses() throws IOException {
        List<Map<String, String>> tokens = List.of(
                createTokenVector(0, IntStream.empty()),
                createTokenVector(127, IntStream.of(0, 1, 98_306)),
                // Only the oldest entry does not fit. It is a child, so its parent is dropped too.
                createTokenVector(1L << 62, IntStream.concat(IntStream.of(16_390), IntStream.range(0, 32))));
        Map<String, Object> vectors = new TreeMap<>(Map.of(
                "clusterId",
                Long.toString(CLUSTER_ID),
                "childIds",
                CHILD_IDS,
                "shardIdsByKey",
                computeShardIds(),
                "tokens",
                tokens));
        String expected = JsonMapper.shared().writerWithDefaultPrettyPrinter().writeValueAsString(vectors) + "\n";
        Path expectedFile = Files.writeString(Path.of("target/vectors.json").toAbsolutePath(), expected);

        assertThat(CHECKOUT_DIRECTORY.resolve("clients/testdata/vectors.json"))
                .as("the expected content is in %s", expectedFile)
                .content(UTF_8)
                .isEqualTo(expected);
    }

    /** Includes a key for the first and the last slot of every shard. */
    private static Map<String, Integer> computeShardIds() {
        PoolTable pools =
                PoolTable.createInitial(CLUSTER_ID, 3).withPool("eu", 5).withShards(CHILD_IDS);
        List<String> keys =
                new ArrayList<>(List.of("", "{}a", "a}b", "{a", "x{{a}}", "{é}x", "{@eu}", "{@default:a}", "x{@eu:a}"));
        for (int shardId : pools.listShardIds()) {
            String prefix = pools.getPoolOfShard(shardId).index() == 0 ? "key" : "@eu:";
            SlotRange slots = pools.getSlots(shardId);
            keys.add(findKey(prefix, slots.firstSlot()));
            keys.add(findKey(prefix, slots.lastSlot()));
        }
        Map<String, Integer> shardIdsByKey = new TreeMap<>();
        keys.forEach(key -> shardIdsByKey.put(key, pools.computeShardId(key.getBytes(UTF_8))));
        return shardIdsByKey;
    }

    private static String findKey(String prefix, int slot) {
        return IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> prefix + index)
                .filter(key -> Slots.computeSlot(key.getBytes(UTF_8)) == slot)
                .findFirst()
                .orElseThrow();
    }

    private static Map<String, String> createTokenVector(long baseSequence, IntStream shardIds) {
        SessionToken token = SessionToken.createEmpty(CLUSTER_ID);
        StringJoiner entries = new StringJoiner(" ");
        for (int shardId : shardIds.toArray()) {
            token = token.raiseEntry(shardId, baseSequence + shardId);
            entries.add(shardId + "=" + (baseSequence + shardId));
        }
        return new TreeMap<>(Map.of("entries", entries.toString(), "text", token.toString()));
    }
}
