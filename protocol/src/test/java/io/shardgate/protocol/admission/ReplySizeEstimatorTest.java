package io.shardgate.protocol.admission;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.protocol.command.CommandTable;
import java.util.Arrays;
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
        "TXN 2 HGETALL {p1} 2 HGETALL {p1}:items, TXN 2 HGETALL {p2} 2 HGETALL {p2}:items, 300000",
        "TXN 2 HGETALL {p1} 2 HGETALL {p1}:items, TXN 2 HGETALL {p1} 2 HLEN {p1}:items, 0"
    })
    void predictsTheSameReadOfAnotherPlayerOnly(String answeredRead, String nextRead, int expectedBytes) {
        estimator.recordReply(getShape(answeredRead), 300_000);
        assertThat(estimator.estimateBytes(getShape(nextRead))).isEqualTo(expectedBytes);
    }

    private int getShape(String command) {
        return estimator.getShape(CommandTable.parseCommand(Arrays.stream(command.split(" "))
                .map(argument -> argument.getBytes(UTF_8))
                .toArray(byte[][]::new)));
    }
}
