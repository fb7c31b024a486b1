package io.shardgate.commands;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.commands.keyspace.ChangeDecoder;
import io.shardgate.commands.keyspace.DeadlineIndex;
import io.shardgate.commands.keyspace.KeyChange;
import io.shardgate.protocol.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyDeadlineTest {
    private final InMemoryShard shard = new InMemoryShard().useLimits(256, 512);

    @Test
    void keyLastsUntilItsDeadline() {
        shard.runLine("SET lock first NX PX 100");
        shard.timeMillis += 100;
        assertThat(shard.runLine("SET lock second NX PX 100")).isEqualTo("_");
        shard.timeMillis++;
        assertThat(shard.runLine("SET lock second NX")).isEqualTo("+OK");
        assertThat(shard.countRows("E")).isZero();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET k v XX",
                "TXN 4 REQUIRE k f EXISTS 2 DEL k",
                "TXN 3 SET k v 2 INCR k",
                "SHARDEXEC 8 TXN 3 SET k v 2 INCR k"
            })
    void failingWriteStillDeletesAnExpiredKey(String command) {
        shard.runTxn("HSET k f " + "v".repeat(2_000), "PEXPIRE k 10");
        shard.timeMillis += 11;
        shard.runLine(command);
        assertThat(shard.countRows("@EHJ")).isZero();
    }

    @Test
    void sweepDeletesOnlyExpiredKeysOfItsOwnSlots() {
        Stream.of("due1", "due2", "due3", "foreign").forEach(key -> shard.runLine("PSETEX " + key + " 10 v"));
        shard.runLine("PSETEX later 11 v");
        List<String> deletedKeys = new ArrayList<>();
        ChangeDecoder decoder = new ChangeDecoder(_ -> null);
        byte[] rowKey = DeadlineIndex.createBound(0);
        for (int batchCount = 0; batchCount < 3; batchCount++) {
            ExpirySweep batch = shard.engine.sweepExpiredKeys(
                    shard,
                    shard.timeMillis + 11,
                    rowKey,
                    2,
                    slot -> slot != Slots.computeSlot("foreign".getBytes(UTF_8)));
            shard.applyEntry(batch.changes());
            decoder.decodeEntry(shard.sequence, batch.changes())
                    .forEach(change -> deletedKeys.add(new String(change.key(), UTF_8)));
            rowKey = batch.nextRowKey();
        }
        assertThat(deletedKeys).containsExactlyInAnyOrder("due1", "due2", "due3");
        assertThat(shard.countRows("H")).isEqualTo(2);
        assertThat(shard.countRows("E")).isEqualTo(1);
    }

    @Test
    void indexAndChangeFeedFollowEveryChangeOfADeadline() {
        String longValue = "v".repeat(2_000);
        List<String> steps = List.of(
                "SET k 1",
                "SET k 1 KEEPTTL",
                "SET k " + longValue + " PX 9",
                "INCR k",
                "HSET k f 1",
                "HSET k g " + longValue,
                "HDEL k f g",
                "DEL k",
                "PEXPIRE k 3",
                "PEXPIRE k 20",
                "PEXPIRE k 0",
                "PERSIST k",
                "GETEX k PX 5",
                "REQUIREVERSION k 0");
        SplittableRandom random = new SplittableRandom(1);
        ChangeDecoder decoder = new ChangeDecoder(_ -> null);
        List<KeyChange> feed = new ArrayList<>(List.of(new KeyChange.Deletion(new byte[0])));
        shard.entryListener = changes -> feed.addAll(decoder.decodeEntry(shard.sequence + 1, changes));
        for (int round = 0; round < 3_000; round++, shard.timeMillis++) {
            shard.runTxn(random.ints(random.nextInt(1, 4), 0, steps.size())
                    .mapToObj(steps::get)
                    .toArray(String[]::new));
            long deadlineMillis = Long.parseLong(shard.runLine("PEXPIRETIME k").substring(1));
            assertThat(shard.countRows("E")).isEqualTo(deadlineMillis > 0 ? 1 : 0);
            assertThat(feed.getLast().deadlineMillis()).isEqualTo(Math.max(0, deadlineMillis));
            assertThat(feed.getLast() instanceof KeyChange.Deletion).isEqualTo(deadlineMillis == -2);
        }
    }
}
