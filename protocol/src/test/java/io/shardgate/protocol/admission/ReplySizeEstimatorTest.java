package io.shardgate.protocol.admission;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.protocol.command.CommandTable;
import io.shardgate.protocol.command.DataCommand;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplySizeEstimatorTest {
    private final ReplySizeEstimator estimator = new ReplySizeEstimator();

    @ParameterizedTest
    @CsvSource({
        "HGETALL {alice}:inventory, HGETALL {bob-eu}:inventory, 300000",
        "HGETALL player:17:inventory, HGETALL player:9f3a:inventory, 300000",
        "HGETALL {p1}:inventory, HGETALL {p1}:profile, 0",
        "HGETALL {p1}:inventory, HLEN {p1}:inventory, 0",
        "HGET {p1}:profile saveGame, HGET {p2}:profile saveGame, 300000",
        "HGET {p1}:profile save:1, HGET {p1}:profile save:2, 300000",
        "HGET {p1}:profile saveGame, HGET {p1}:profile gold, 0",
        "HMGET {p1}:profile gold saveGame, HMGET {p1}:profile gold level, 0",
        "TXN 2 HGETALL {p1} 2 HGETALL {p1}:items, TXN 2 HGETALL {p2} 2 HGETALL {p2}:items, 300000",
        "TXN 2 HGETALL {p1} 2 HGETALL {p1}:items, TXN 2 HGETALL {p1} 2 HLEN {p1}:items, 0"
    })
    void predictsTheSameReadOfAnotherPlayerOnly(String answeredRead, String nextRead, int expectedBytes) {
        estimator.recordReply(getShape(answeredRead), 300_000);
        assertThat(estimator.estimateBytes(getShape(nextRead))).isEqualTo(expectedBytes);
    }

    @Test
    void predictsNewFieldsIfEveryEarlierFieldWasLarge() {
        estimator.recordReply(getShape("HGET saves version"), 10);
        for (int index = 0; index < 8; index++) {
            estimator.recordReply(getShape("HGET saves " + createWord(index)), 300_000);
        }
        assertThat(estimator.estimateBytes(getShape("HGET saves alice"))).isEqualTo(300_000);
        assertThat(estimator.estimateBytes(getShape("HGET saves version"))).isEqualTo(10);
    }

    @Test
    void keepsUnrelatedShapesApartInAFullTable() {
        int loginShape = getShape("HGETALL {p1}:inventory");
        estimator.recordReply(loginShape, 300_000);
        for (int index = 0; index < 20_000; index++) {
            int shape = getShape("GET " + createWord(index));
            assertThat(estimator.estimateBytes(shape)).isLessThan(AdmissionLimits.BULK_BYTES);
            estimator.recordReply(shape, 10);
        }
        assertThat(estimator.estimateBytes(loginShape)).isEqualTo(300_000);
    }

    @ParameterizedTest
    @CsvSource({"1000, 5", "1, 1000"})
    void retainsNoLargeCommand(int fieldCount, int fieldBytes) {
        WeakReference<DataCommand> reference =
                estimateCommand("HMGET key" + (" " + "f".repeat(fieldBytes)).repeat(fieldCount));
        System.gc();
        assertThat(reference.refersTo(null)).as("the command was collected").isTrue();
        assertThat(estimator.estimateBytes(getShape("GET key"))).isZero();
    }

    private WeakReference<DataCommand> estimateCommand(String text) {
        DataCommand command = parseCommand(text);
        estimator.recordReply(estimator.getShape(command), 10);
        return new WeakReference<>(command);
    }

    /** Returns a word without digits that is unique for {@code index}. */
    private static String createWord(int index) {
        return Integer.toString(index)
                .chars()
                .mapToObj(digit -> Character.toString('a' + digit - '0'))
                .collect(Collectors.joining());
    }

    private int getShape(String command) {
        return estimator.getShape(parseCommand(command));
    }

    private static DataCommand parseCommand(String command) {
        return CommandTable.parseCommand(Arrays.stream(command.split(" "))
                .map(argument -> argument.getBytes(UTF_8))
                .toArray(byte[][]::new));
    }
}
