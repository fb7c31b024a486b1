package io.shardgate.storage.shard;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.commands.keyspace.RowKeys;
import io.shardgate.core.row.LostHistory;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowKey;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConflictDetectorTest {
    @ParameterizedTest
    @CsvSource({"unchanged,false", "key:0,true", "key:599999,true"})
    void distinguishesRowsAfterMoreChangesThanItLists(String readKey, boolean isConflictExpected) {
        ConflictDetector detector = new ConflictDetector(null, LostHistory.NONE);
        for (int index = 0; index < 600_000; index++) {
            RowKey key = createHeadKey("key:" + index);
            TailWrite write = new TailWrite(index, index, 0, 1);
            write.changes.add(new TailChange(
                    key.bytes(), key.hash(), index, RowChange.createChange(key.bytes(), null), null, null));
            detector.addWrite(write);
        }
        ReadSet readSet = new ReadSet();
        readSet.addRow(createHeadKey(readKey));

        detector.setReadSet(readSet);

        assertThat(detector.hasConflict()).isEqualTo(isConflictExpected);
    }

    private static RowKey createHeadKey(String key) {
        return new RowKey(RowKeys.createHeadKey(key.getBytes(US_ASCII)));
    }
}
