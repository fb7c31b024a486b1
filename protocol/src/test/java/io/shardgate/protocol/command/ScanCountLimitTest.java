package io.shardgate.protocol.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScanCountLimitTest {
    @ParameterizedTest
    @CsvSource({"SCAN 0 COUNT 10000 MATCH COUNT, 300", "SCAN 0 MATCH COUNT COUNT 20, 20", "SCAN 0 MATCH COUNT, 10"})
    void lowersOnlyALargerCountAndKeepsThePattern(String command, int expectedCount) {
        DataCommand scan = CommandTable.parseCommand(Arrays.stream(command.split(" "))
                .map(argument -> argument.getBytes(UTF_8))
                .toArray(byte[][]::new));
        byte[][] limited = InternalCommands.limitScanCount(
                InternalCommands.createScan(scan, 100).arguments(), 300);
        ScanOptions options = ScanOptions.parseKeyScanOptions(limited, 3);
        assertThat(options.count()).isEqualTo(expectedCount);
        assertThat(options.pattern()).asString(UTF_8).isEqualTo("COUNT");
    }
}
