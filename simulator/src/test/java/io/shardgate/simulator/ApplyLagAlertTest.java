package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.SimulatedMetrics;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Evaluates the packaged lag alerts, each of which compares one gauge with a threshold. */
class ApplyLagAlertTest {
    private static final Path RULES_FILE = Path.of("../packaging/prometheus/alerts.yml");
    private static final Pattern LAG_RULE = Pattern.compile("alert: \\w*Lag\\w*\\s+expr: (\\w+) > (\\d+)");

    private final Scenario scenario = new Scenario(1, 1);

    @Test
    void followerThatApplies15SecondsLateActivatesAnAlert() throws IOException {
        List<MatchResult> rules =
                LAG_RULE.matcher(Files.readString(RULES_FILE)).results().toList();
        assertThat(rules).isNotEmpty().noneMatch(this::isActive);
        scenario.getAsyncFollower(0).injectLag(15 * Durations.SECOND, 0, 0);

        for (int writeCount = 0; writeCount < 300; writeCount++) {
            scenario.submitDeposit();
            scenario.runForMillis(100);
        }

        assertThat(scenario.fetchGroup(0).problem()).contains("behind in applying");
        assertThat(rules.stream().filter(this::isActive).map(MatchResult::group))
                .as("the active lag alerts")
                .isNotEmpty();
    }

    private boolean isActive(MatchResult rule) {
        List<? extends Host> hosts = rule.group(1).startsWith("shardgate_coordinator_")
                ? scenario.cluster.getCoordinators()
                : scenario.cluster.getGroupHosts(0);
        return hosts.stream()
                .map(host -> (SimulatedMetrics) host.getProcess().getMetrics())
                .anyMatch(metrics -> metrics.readGauge(rule.group(1)) > Long.parseLong(rule.group(2)));
    }
}
