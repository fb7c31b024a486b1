package io.shardgate.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.cli.text.Output;
import io.shardgate.core.admin.TransactionCheck;
import io.shardgate.core.topology.TransactionPart;
import java.util.List;
import org.junit.jupiter.api.Test;

class TradeReportTest {
    @Test
    void keepsTheBytesOfABinaryKey() {
        TransactionPart part = new TransactionPart(
                "attempt".getBytes(UTF_8),
                new byte[] {(byte) 0x81},
                List.of("seller".getBytes(UTF_8)),
                1,
                TransactionPart.Kind.HOME);
        TradeReport report = new TradeReport(new TransactionCheck(List.of(part), List.of(), List.of(), 0, false), "");

        assertThat(report.formatText()).endsWith("lostKey={\"base64\":\"gQ==\"} otherKeys=[seller]");
        assertThat(report.addJson(Output.createObject()).toString())
                .contains("\"lostKey\":{\"base64\":\"gQ==\"},\"otherKeys\":[\"seller\"]");
    }

    @Test
    void namesTheUncheckedTradesFromBeforeTheUpgrade() {
        TradeReport report = new TradeReport(new TransactionCheck(List.of(), List.of(), List.of(), 0, true), "");

        assertThat(report.formatText()).contains("Trades before the upgrade to format level 5 were not checked");
    }
}
