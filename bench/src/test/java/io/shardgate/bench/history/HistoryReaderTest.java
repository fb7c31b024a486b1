package io.shardgate.bench.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.bench.driver.ContentSummary;
import io.shardgate.bench.driver.Dataset;
import io.shardgate.bench.driver.Outcome;
import io.shardgate.bench.history.Operation.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryReaderTest {
    @TempDir
    Path directory;

    @Test
    void readsWhatWasWrittenOverSeveralBlocks() throws IOException {
        assertThat(readHistory(writeHistory(10_000), false)).isEqualTo(createOperations(10_000));
    }

    @Test
    void reportsTruncationAtEveryOffset() throws IOException {
        byte[] bytes = writeHistory(3);
        for (int length = 0; length < bytes.length; length++) {
            byte[] prefix = Arrays.copyOf(bytes, length);
            assertThatThrownBy(() -> readHistory(prefix, false))
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("is truncated");
        }
    }

    @Test
    void reportsAChangeOfEveryByte() throws IOException {
        byte[] bytes = writeHistory(3);
        for (int offset = 0; offset < bytes.length; offset++) {
            byte[] changed = bytes.clone();
            changed[offset] ^= 0x40;
            assertThatThrownBy(() -> readHistory(changed, false))
                    .isInstanceOf(IOException.class)
                    .hasMessageFindingMatch("not a history file|formatVersion=|malformed in the block|is truncated");
        }
    }

    @Test
    void readsTheWholeBlocksOfATruncatedHistoryOnRequest() throws IOException {
        byte[] bytes = writeHistory(10_000);
        List<Operation> operations = readHistory(Arrays.copyOf(bytes, bytes.length / 2), true);
        assertThat(operations).isNotEmpty().isEqualTo(createOperations(operations.size()));
    }

    private static List<Operation> createOperations(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> new Operation(
                        1,
                        Kind.RESEND,
                        Outcome.OK,
                        3,
                        index,
                        9,
                        -index,
                        index % 7,
                        index,
                        Long.MAX_VALUE,
                        5,
                        -8,
                        -1,
                        index % 2 == 0 ? null : new ContentSummary(index, index - 2L),
                        index % 3))
                .toList();
    }

    private byte[] writeHistory(int operationCount) throws IOException {
        Path path = directory.resolve("written");
        HistoryHeader header = new HistoryHeader(new Dataset.Parameters("test", 1024, 8, 0, 0), 4, 1, 2, 7);
        try (HistoryWriter writer = new HistoryWriter(path, header)) {
            createOperations(operationCount).forEach(writer.createAppender()::appendOperation);
            writer.finishHistory();
        }
        return Files.readAllBytes(path);
    }

    private List<Operation> readHistory(byte[] bytes, boolean isTruncationAllowed) throws IOException {
        List<Operation> operations = new ArrayList<>();
        try (HistoryReader reader = new HistoryReader(Files.write(directory.resolve("read"), bytes))) {
            reader.readOperations(isTruncationAllowed, operations::add);
        }
        return operations;
    }
}
