package io.shardgate.core.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.topology.UnresolvedTransaction;
import java.util.List;

/** An {@link UnresolvedTransaction} with its keys as UTF-8 text. */
public record TransactionStatus(
        @Tag(1) int shardId,
        @Tag(2) String attemptId,
        @Tag(3) String homeKey,
        @Tag(4) List<String> participantKeys,
        @Tag(5) boolean isCommitted,
        @Tag(6) long ageMillis) {
    public static TransactionStatus fromReport(UnresolvedTransaction report) {
        return new TransactionStatus(
                report.shardId(),
                new String(report.attemptId(), UTF_8),
                new String(report.homeKey(), UTF_8),
                report.participantKeys().stream()
                        .map(key -> new String(key, UTF_8))
                        .toList(),
                report.isCommitted(),
                report.ageMillis());
    }
}
