package io.shardgate.coordinator.zookeeper;

import java.util.Map;
import org.junit.jupiter.api.Test;

class LongPartitionTest extends EnsembleTestBase {
    @Test
    void electionDoesNotWaitForTheConnectionsFromBeforeAPartition() throws Exception {
        try (PartitionProxy proxy = new PartitionProxy()) {
            for (int index = 0; index < 3; index++) {
                startBehindProxies(index, proxy, proxy);
            }
            awaitElected(3);
            proxy.beginPartition();
            createAwait().until(() -> running.stream().noneMatch(member -> member.store.isConnected()));

            proxy.endPartition();

            writeEntries(3, Map.of("a", "1"));
        }
    }
}
