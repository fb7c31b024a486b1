package io.shardgate.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.commands.keyspace.KeyChange;
import io.shardgate.server.history.DecodedWrite;
import io.shardgate.server.history.WriteTime;
import java.io.IOException;
import java.io.StringWriter;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class TagRestoreReportTest {
    @Test
    void textShortensATradesChangesButNotItsOtherKeys() throws IOException {
        List<String> otherKeys = IntStream.range(0, 15)
                .mapToObj(index -> "{" + new UUID(0, index) + "}:inventory")
                .toList();
        List<KeyChange> changes =
                List.of(new KeyChange.Deletion("x".repeat(1_000).getBytes(UTF_8)));
        List<byte[]> names = otherKeys.stream().map(key -> key.getBytes(UTF_8)).toList();
        StringWriter text = new StringWriter();
        try (TagRestoreReport report = new TagRestoreReport()) {
            report.addLaterWrite(new DecodedWrite(0, 1, new WriteTime(1, 1), List.of(), changes, names, null));
            report.printText(text, changes, false);
        }

        assertThat(text.toString()).contains(otherKeys).doesNotContain("x".repeat(400));
    }

    /** A search of the whole prefix for each character would need about 10^13 comparisons. */
    @Test
    void textListsMegabytesOfOtherKeys() throws IOException {
        List<KeyChange> changes = List.of(new KeyChange.Deletion("{ann}".getBytes(UTF_8)));
        List<byte[]> names = IntStream.range(0, 1_000)
                .mapToObj(index -> ("k".repeat(4_000) + "{" + index + "}").getBytes(UTF_8))
                .toList();
        StringWriter text = new StringWriter();
        try (TagRestoreReport report = new TagRestoreReport()) {
            report.addLaterWrite(new DecodedWrite(0, 1, new WriteTime(1, 1), names, changes, names, null));
            report.printText(text, List.of(), false);
        }

        String tradeLine = text.toString().lines().toList().getLast();
        JsonNode trade = JsonMapper.shared().readTree(tradeLine.replace("...", "}"));
        assertThat(trade.get("otherKeys")).hasSize(names.size());
        assertThat(trade.has("changes")).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 5_000})
    void reportNamesEveryTradeAndTheFirstWrites(int tradeCount) throws IOException {
        List<KeyChange> changes = List.of(new KeyChange.Deletion("{ann}".getBytes(UTF_8)));
        List<byte[]> names = List.of("{bob}".getBytes(UTF_8));
        StringWriter json = new StringWriter();
        StringWriter text = new StringWriter();
        try (TagRestoreReport report = new TagRestoreReport()) {
            for (int index = 0; index < tradeCount; index++) {
                report.addLaterWrite(new DecodedWrite(0, index, new WriteTime(1, 1), names, changes, names, null));
            }
            report.setLossFilter(sequence -> sequence == 1);
            report.printJson(json, Instant.EPOCH, changes, false);
            report.printText(text, changes, false);
        }

        JsonNode result = JsonMapper.shared().readTree(json.toString());
        assertThat(result.get("laterWriteCount").asInt()).isEqualTo(tradeCount);
        assertThat(result.get("laterWrites")).hasSize(Math.min(100, tradeCount));
        assertThat(result.get("laterTrades")).hasSize(tradeCount);
        assertThat(result.get("laterTrades"))
                .allMatch(trade -> trade.has("lost") == (trade.get("sequence").asLong() == 1));
        assertThat(result.get("changes")).hasSize(1);
        assertThat(text.toString()).hasLineCount(4 + Math.min(100, tradeCount) + tradeCount);
    }
}
