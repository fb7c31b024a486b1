package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasEntryAfter;
import static io.shardgate.simulator.Scenario.hasSender;
import static io.shardgate.simulator.Scenario.hasType;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.MoveMessage.HandoffNotice;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.RouterHost;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HandoffTailRecoveryTest extends HandoffTailFixture {
    HandoffTailRecoveryTest() {
        super(FormatLevels.MAX_SUPPORTED);
    }

    @Test
    void logOfTheTargetContinuesAWriteThatFollowedTheHandoff() {
        List<String> tokens = loseDisksWithCommittedTail();
        runRecovery(new RecoverGroup(0));

        assertThat(scenario.runCommand("MGET", tailKey, key)).hasToString("[1, 1]");
        assertThat(tokens).map(this::readValue).containsExactly("1", "1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void targetThatActivatesWithoutThatWriteDoesNotReuseItsSequence(boolean isNoticeFromCoordinator) {
        Fault commitDelay = scenario.appendUncommittedHandoff();
        Fault tailLoss = scenario.network.dropMessages(
                hasSender(source).and(hasEntryAfter(source.getStatus().lastIndex())));
        RouterHost lostRouter = scenario.cluster.getRouters().getLast();
        RouterConnection.sendSingleCommand(lostRouter, List.of("SET", tailKey, "1"), _ -> {});
        scenario.runForMillis(10);
        Fault noticeLoss = scenario.network.dropMessages(hasType(HandoffNotice.class)
                .and(envelope ->
                        source.isRunning() || envelope.sender() instanceof StorageHost == isNoticeFromCoordinator));
        commitDelay.endFault();
        scenario.runForMillis(10);
        DiskImage oldImage = source.getImage().createCopy();
        List.of(source, lostRouter).forEach(Host::killProcess);
        tailLoss.endFault();
        scenario.awaitMove(1);
        noticeLoss.endFault();
        List.of(source, lostRouter).forEach(Host::startProcess);
        scenario.cluster.waitUntilHealthy();

        String token = writeOnTargetAndLoseDisks(oldImage);
        runRecovery(new RecoverGroup(0));

        assertThat(scenario.runCommand("GET", key)).hasToString("1");
        assertThat(scenario.runCommand("GET", tailKey).isNull()).isTrue();
        assertThat(readValue(token)).isEqualTo("1");
    }
}
