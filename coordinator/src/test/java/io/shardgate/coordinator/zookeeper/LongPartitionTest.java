package io.shardgate.coordinator.zookeeper;

import java.util.Map;
import org.junit.jupiter.api.Test;

class LongPartitionTest extends EnsembleTestBase {
    @Test
    void electionDoesNotWaitForTheConnectionsFromBeforeAPartition() throws Exception {
        try (PartitionProxy proxy = new PartitionProxy()) {
            for (int index = 0; index < 3; index++) {
                startBehindProxy(proxy, createSettings(index, 3, null, null, null));
            }
            awaitElected(3);
            proxy.beginPartition();
            createAwait().until(() -> running.stream().noneMatch(member -> member.store.isConnected()));

            proxy.endPartition();

            writeEntries(3, Map.of("a", "1"));
        }
    }

    private void startBehindProxy(PartitionProxy proxy, ZooKeeperSettings direct) throws Exception {
        int listenPort = direct.listenPort() + 3 * PORTS_PER_MEMBER;
        for (int portOffset = 3; portOffset < PORTS_PER_MEMBER; portOffset++) {
            proxy.forwardPort(direct.listenPort() + portOffset, listenPort + portOffset);
        }
        startCandidate(new ZooKeeperSettings(
                direct.dataDirectory(),
                HOST,
                listenPort,
                direct.advertisedAddress(),
                direct.coordinatorAddresses(),
                null,
                null,
                null));
    }
}
