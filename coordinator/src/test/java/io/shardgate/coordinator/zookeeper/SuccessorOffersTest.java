package io.shardgate.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.coordinator.metadata.MetadataStore.Reachability;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.Test;

class SuccessorOffersTest extends EnsembleTestBase {
    @Test
    void unreachableCoordinatorsResignUntilTheSuccessorIsElected() throws Exception {
        List<TestCandidate> members = startEnsemble(null, null);
        members.forEach(member -> member.store.setReachability(Reachability.UNREACHABLE));
        TestCandidate elected = runWrites(3, candidate -> candidate.writeEntries(Map.of("term", "1")));
        TestCandidate successor = members.get((members.indexOf(elected) + 1) % members.size());

        successor.store.setReachability(Reachability.SUCCESSOR);

        createAwait().until(() -> listElected().equals(List.of(successor)));
    }

    @Test
    void offerCountsOnlyForAnotherCandidateAndUntilItsWithdrawal() throws Exception {
        TestCandidate host = startMember(0, 1, null, null);
        awaitElected(1);
        SuccessorOffers candidate = new SuccessorOffers();
        SuccessorOffers elected = new SuccessorOffers();
        try (CuratorFramework client = ZooKeeperClients.createClient(host.settings)) {
            client.start();
            client.blockUntilConnected();
            ZooKeeper handle = client.getZookeeperClient().getZooKeeper();
            assertThat(elected.hasOtherOffer(handle, Set.of("a", "b"))).isFalse();

            candidate.updateOffer(handle, ZooDefs.Ids.OPEN_ACL_UNSAFE, "/election/b");
            assertThat(elected.hasOtherOffer(handle, Set.of("a", "b"))).isTrue();
            assertThat(elected.hasOtherOffer(handle, Set.of("a"))).isFalse();
            assertThat(candidate.hasOtherOffer(handle, Set.of("a", "b"))).isFalse();

            candidate.updateOffer(handle, ZooDefs.Ids.OPEN_ACL_UNSAFE, null);
            assertThat(elected.hasOtherOffer(handle, Set.of("a", "b"))).isFalse();
        }
    }
}
