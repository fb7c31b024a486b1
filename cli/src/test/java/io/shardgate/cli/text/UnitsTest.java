package io.shardgate.cli.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UnitsTest {
    @ParameterizedTest
    @CsvSource({"50ms,PT0.05S", "1h,PT1H", "1.5s,PT1.5S", "10m,PT10M", "250us,PT0.00025S", "0s,PT0S", "0,PT0S", "2D,P2D"
    })
    void parsesAndFormatsDuration(String text, Duration expected) {
        assertThat(Units.parseDuration(text)).isEqualTo(expected);
        assertThat(Units.parseDuration(Units.formatExactDuration(expected))).isEqualTo(expected);
    }

    @Test
    void reducesValuesThatWouldOverflowLater() {
        assertThat(Units.parseDuration("100000d")).isEqualTo(Duration.ofDays(3650));
        assertThat(Units.parseSize("9000000TB")).isEqualTo(1L << 50);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "50", "-1s", "1 fortnight", "s", "1e3s", "999999999999d"})
    void rejectsInvalidDuration(String text) {
        assertThatThrownBy(() -> Units.parseDuration(text)).hasMessageContaining("'" + text + "'");
    }

    @ParameterizedTest
    @CsvSource({"100MB,100000000,95.4 MiB", "1.5GiB,1610612736,1.5 GiB", "2g,2147483648,2.0 GiB", "0,0,0 B"})
    void parsesAndFormatsSize(String text, long expectedBytes, String expectedText) {
        assertThat(Units.parseSize(text)).isEqualTo(expectedBytes);
        assertThat(Units.formatSize(expectedBytes)).isEqualTo(expectedText);
    }
}
