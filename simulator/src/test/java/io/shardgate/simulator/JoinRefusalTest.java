package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.ControlMessage.JoinGrant;
import io.shardgate.core.message.ControlMessage.JoinRefusal;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Envelope;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** An operator acts on a refusal, so only a coordinator with the current member list may send one. */
class JoinRefusalTest {
    private final Scenario scenario = new Scenario(1, 2);

    @Test
    void deposedCoordinatorRefusesNoDisk() {
        StorageHost member = scenario.getAsyncFollower(0);
        DiskImage formerImage = member.getImage();
        List<Envelope> grants = scenario.recordMessages(Scenario.hasType(JoinGrant.class));
        member.replaceImage(new DiskImage());
        scenario.checkRecovery();
        scenario.cluster.getMetadata().deposeLeader(TimeUnit.MINUTES.toNanos(1));
        List<Envelope> refusals = scenario.recordMessages(Scenario.hasType(JoinRefusal.class));

        member.replaceImage(formerImage);
        member.startProcess();
        scenario.runForMillis(5_000);

        assertThat(refusals)
                .map(Envelope::sender)
                .isNotEmpty()
                .doesNotContain(grants.getLast().sender());
    }
}
