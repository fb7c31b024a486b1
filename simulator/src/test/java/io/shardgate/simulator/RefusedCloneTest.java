package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasType;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.ControlMessage.JoinRefusal;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each running member has a second process at another address, on a copy of its disk. */
class RefusedCloneTest {
    private final Scenario scenario = new Scenario(1, 1);
    private final List<StorageHost> members = List.copyOf(scenario.cluster.getGroupHosts(0));
    private final List<StorageHost> clones = members.stream()
            .map(member ->
                    scenario.cluster.addDuplicateHost(member, member.getImage().createCopy(), false))
            .toList();

    @Test
    void cloneThatReachesANewCoordinatorFirstDisplacesNoMember() {
        startRefusedClones();

        electCoordinatorWithoutMembers(1_000);

        assertThat(members).allMatch(StorageHost::isVerified);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void outdatedClonesDisplaceNoMemberDuringALongPartition(boolean areClonesRestarted) {
        scenario.submitDeposit();
        startRefusedClones();
        if (areClonesRestarted) {
            clones.forEach(Host::killProcess);
            clones.forEach(Host::startProcess);
        }

        electCoordinatorWithoutMembers(10_000);

        assertThat(members).allMatch(StorageHost::isVerified);
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
    }

    @Test
    void blankCloneDoesNotDisplaceAMemberThatThePrimaryReaches() {
        scenario.submitDeposit();
        startRefusedClones();

        scenario.cutFromCoordinators(members.get(2));
        scenario.runForMillis(10_000);

        assertThat(clones.get(2).getStatus().hasJoined()).isFalse();
    }

    @Test
    void blankCloneWaitsWhileAnotherMemberIsBlank() {
        scenario.submitDeposit();
        startRefusedClones();
        scenario.network.dropMessages(
                hasReceiver(clones.get(1)).and(envelope -> envelope.sender() instanceof StorageHost));
        members.get(1).killProcess();
        scenario.runUntil(() -> clones.get(1).getStatus().hasJoined());

        scenario.cutFromCoordinators(members.get(2));
        scenario.runForMillis(10_000);

        assertThat(clones.get(2).getStatus().hasJoined()).isFalse();
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
    }

    private void startRefusedClones() {
        for (StorageHost clone : clones) {
            clone.startProcess();
            scenario.runUntilSent(hasType(JoinRefusal.class).and(hasReceiver(clone)));
        }
        scenario.runForMillis(100);
    }

    private void electCoordinatorWithoutMembers(long partitionMillis) {
        List<Fault> partitions =
                members.stream().map(scenario::cutFromCoordinators).toList();
        scenario.getElectedCoordinator().killProcess();
        scenario.cluster.fetchStatus();
        scenario.runForMillis(partitionMillis);
        partitions.forEach(Fault::endFault);
        scenario.runForMillis(5_000);
    }
}
