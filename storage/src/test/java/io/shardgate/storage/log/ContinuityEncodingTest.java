package io.shardgate.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.codec.RecordCodec;
import io.shardgate.core.topology.LogPosition;
import io.shardgate.storage.log.ContinuityRecorder.ContinuityRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ContinuityEncodingTest {
    @ParameterizedTest
    @CsvSource({"0, 0", "0, 1", "60, 5000", "-9223372036854775808, 1"})
    void writesTheBytesOfTheRecordCodec(long first, long step) {
        ContinuityRecord value = new ContinuityRecord(
                first,
                first + step,
                first + 2 * step,
                new LogPosition(first + 3 * step, first + 4 * step),
                new LogPosition(first + 5 * step, first + 6 * step));

        assertThat(ContinuityRecorder.encodeRecord(value))
                .isEqualTo(new RecordCodec<>(ContinuityRecord.class).encodeRecord(value));
    }
}
