package io.shardgate.server;

import io.shardgate.core.message.MapMessage.CertificateReport;
import io.shardgate.core.message.Message;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.StateMachine;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports a certificate to the log and to every coordinator from {@link #WARNING_PERIOD} before its expiry, and sends nothing earlier. */
final class CertificateReporter implements StateMachine {
    /** The alert ShardgateCertificateExpiring has the same period. */
    private static final Duration WARNING_PERIOD = Duration.ofDays(14);

    private static final Logger LOGGER = LoggerFactory.getLogger(CertificateReporter.class);
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(2);
    private static final long REPORTS_PER_LOG_LINE = Duration.ofHours(1).dividedBy(REPORT_INTERVAL);

    private final Environment environment;
    private final List<String> coordinatorAddresses;
    private final CertificateReport report;
    private long reportCount;

    CertificateReporter(Environment environment, List<String> coordinatorAddresses, CertificateReport report) {
        this.environment = environment;
        this.coordinatorAddresses = coordinatorAddresses;
        this.report = report;
    }

    @Override
    public void handleStart() {
        reportPeriodically();
    }

    @Override
    public void handleMessage(Peer sender, Message message) {}

    @Override
    public void handleDisconnect(Peer peer) {}

    private void reportPeriodically() {
        environment.scheduleTask(REPORT_INTERVAL.toNanos(), this::reportPeriodically);
        if (report.expiryMillis() - environment.getWallClockMillis() > WARNING_PERIOD.toMillis()) {
            return;
        }
        if (reportCount++ % REPORTS_PER_LOG_LINE == 0) {
            LOGGER.warn(
                    "The TLS certificate {} is valid only until {}; renew it and restart this process",
                    report.subject(),
                    Instant.ofEpochMilli(report.expiryMillis()));
        }
        for (String address : environment.getCoordinatorAddresses(coordinatorAddresses)) {
            Peer coordinator = environment.getCoordinatorPeer(address);
            if (coordinator.isWritable()) {
                coordinator.sendMessage(report);
            }
        }
    }
}
