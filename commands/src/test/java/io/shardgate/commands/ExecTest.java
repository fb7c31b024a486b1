package io.shardgate.commands;

import static io.shardgate.commands.InMemoryShard.encodeArguments;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.row.RowTables;
import io.shardgate.protocol.command.CommandTable;
import io.shardgate.protocol.command.InternalCommands;
import io.shardgate.protocol.command.InternalCommands.Watch;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ExecTest {
    private final InMemoryShard shard = new InMemoryShard();

    @Test
    void failedCommandLeavesTheOthersInEffect() {
        assertThat(runExec(List.of(), "SET k a", "INCR k", "SET k b BAD", "HSET k f v g", "GET k"))
                .isEqualTo("*5 +OK -ERR value is not an integer or out of range -ERR syntax error"
                        + " -ERR wrong number of arguments for 'hset' command $1 a");
    }

    @Test
    void nestedTxnUndoesOnlyItself() {
        assertThat(runExec(List.of(), "SET k 1", "TXN 2 INCR k 3 REQUIREVERSION k 0", "TXN 2 INCR k 2 HLEN k", "GET k"))
                .startsWith("*4 +OK *2 :0 :1 -TXNABORT 1 WRONGTYPE")
                .endsWith("$1 1");
    }

    @Test
    void watchNoticesHashThatOneTxnCreatesAndEmpties() {
        List<Watch> watches = watchKey("k");
        shard.runTxn("HSET k f v", "HDEL k f", "REQUIRE k f EXISTS");
        assertThat(runExec(watches)).isEqualTo("*0");
        shard.runTxn("HSET k f v", "HDEL k f");
        assertThat(runExec(watches)).isEqualTo("_");
    }

    @Test
    void watchNoticesWriteOfTheSameValueAndDeletion() {
        shard.runLine("SET k 1");
        List<Watch> watches = watchKey("k");
        shard.runLine("SET k 1 NX");
        assertThat(runExec(watches, "GET k")).isEqualTo("*1 $1 1");
        shard.runLine("SET k 1");
        assertThat(runExec(watches, "INCR k")).isEqualTo("_");
        watches = watchKey("k");
        assertThat(runExec(watches)).isEqualTo("*0");
        shard.runLine("DEL k");
        assertThat(runExec(watches)).isEqualTo("_");
    }

    @Test
    void watchOnAbsentKeyNoticesCreationAndDeletion() {
        List<Watch> watches = watchKey("{t}k");
        shard.runLine("HSET {t}k f v");
        shard.runLine("HDEL {t}k f");
        assertThat(runExec(watches, "SET {t}k 1")).isEqualTo("_");
        for (String otherKey : findKeysInBucket("{t}k").limit(3).toList()) {
            createAndDeleteKey(otherKey);
            createAndDeleteKey(otherKey);
            assertThat(runExec(watches, "SET {t}k 1")).isEqualTo("_");
        }
    }

    @Test
    void watchOnAbsentKeyIgnoresOneOtherKeyOfItsBucket() {
        createAndDeleteKey("{t}k");
        List<Watch> watches = watchKey("{t}k");
        String otherKey = findKeysInBucket("{t}k").findFirst().orElseThrow();
        createAndDeleteKey(otherKey);
        createAndDeleteKey(otherKey);
        assertThat(runExec(watches, "SET {t}k 1")).isEqualTo("*1 +OK");
    }

    @Test
    void deletionRowsOfASlotAreBounded() {
        IntStream.range(0, 2_000).forEach(index -> createAndDeleteKey("{t}" + index));
        assertThat(shard.countRows("D")).isEqualTo(64);
    }

    private static Stream<String> findKeysInBucket(String key) {
        return IntStream.range(0, 10_000)
                .mapToObj(index -> key + index)
                .filter(other -> Arrays.equals(createDeletionKey(other), createDeletionKey(key)));
    }

    private static byte[] createDeletionKey(String key) {
        InMemoryShard otherShard = new InMemoryShard();
        otherShard.runTxn("SET " + key + " 1", "DEL " + key);
        return otherShard.rows.ceilingKey(RowTables.createStartKey(RowTables.DELETIONS));
    }

    private void createAndDeleteKey(String key) {
        shard.runTxn("SET " + key + " 1", "DEL " + key);
    }

    private List<Watch> watchKey(String key) {
        byte[] keyBytes = key.getBytes(ISO_8859_1);
        String reply = shard.runCommand(InternalCommands.createWatch(keyBytes).arguments());
        return List.of(new Watch(keyBytes, Long.parseLong(reply.substring(1))));
    }

    private String runExec(List<Watch> watches, String... commandLines) {
        return shard.runCommand(InternalCommands.createExec(
                        watches,
                        Arrays.stream(commandLines)
                                .map(line -> CommandTable.parseQueuedCommand(encodeArguments(line.split(" "))))
                                .toList())
                .arguments());
    }
}
