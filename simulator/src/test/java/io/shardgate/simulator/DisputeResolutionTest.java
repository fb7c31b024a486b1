package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasType;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.ResolveShard;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.AdminResult.Done;
import io.shardgate.core.admin.AdminResult.Failed;
import io.shardgate.core.admin.ClusterStatus.ShardStatus;
import io.shardgate.core.disk.Quarantine;
import io.shardgate.core.message.ControlMessage.DecisionNotice;
import io.shardgate.core.message.RepairMessage.StoreReport;
import io.shardgate.core.message.RepairMessage.StoreRequest;
import io.shardgate.core.topology.ShardDispute;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.storage.runtime.ScrubSettings;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code shard resolve} for shard 0, whose followers have an altered store and a copy of it. */
@Tag("slow")
class DisputeResolutionTest {
    private static final ScrubSettings SCRUB_SETTINGS = new ScrubSettings(2_000, 1_000);

    private final Scenario scenario = DamageScenario.createScenario(2, 3, SCRUB_SETTINGS);
    private final DamageScenario damage = new DamageScenario(scenario);
    private final List<StorageHost> members = scenario.cluster.getGroupHosts(0);
    private final StorageHost correctHost = scenario.getPrimary(0);
    private StorageHost alteredHost;
    private StorageHost copyHost;

    @BeforeEach
    void beginDispute() {
        damage.submitDeposits(30);
        alteredHost = scenario.getSyncFollower(0);
        copyHost = scenario.getAsyncFollower(0);
        damage.copyAlteredStore();
    }

    @Test
    void statusDescribesEachStore() {
        assertThat(damage.listProblems())
                .filteredOn(problem -> problem.startsWith("shard 0"))
                .singleElement()
                .asString()
                .contains(
                        correctHost + " has an independent store with "
                                + getDispute(correctHost).content(),
                        alteredHost + " has an independent store with "
                                + getDispute(alteredHost).content(),
                        copyHost + " has a copied store with "
                                + getDispute(alteredHost).content(),
                        "run 'shard resolve --shard 0 --keep NODE_ID'");
        assertThat(getDispute(alteredHost).content().rowCount())
                .isEqualTo(getDispute(correctHost).content().rowCount() + 1);
    }

    @Test
    void statusShowsTheShardAsUnavailableUntilItIsResolved() {
        assertThat(scenario.cluster.fetchStatus().shards())
                .extracting(ShardStatus::isServed)
                .containsExactly(false, true, true);

        damage.resolveDispute(correctHost);

        assertThat(scenario.cluster.fetchStatus().isReady()).isTrue();
    }

    @Test
    void rejectedStoresAreQuarantinedAndCopiedFromTheChosenOne() {
        List<Envelope> requests = scenario.recordMessages(hasType(StoreRequest.class));

        damage.resolveDispute(correctHost);

        assertThat(requests).extracting(Envelope::receiver).containsOnly(correctHost);
        assertThat(members).allSatisfy(host -> {
            assertThat(host.getImage().listAlteredStores()).isEmpty();
            assertThat(countDivergentQuarantines(host)).isEqualTo(host.equals(correctHost) ? 0 : 1);
        });
        assertThat(scenario.readGold(scenario.player)).isEqualTo(3_000);
        scenario.checkRecovery();
    }

    @Test
    void storeOfAFollowerCanBeChosen() {
        damage.resolveDispute(copyHost);

        assertThat(members)
                .allSatisfy(
                        host -> assertThat(host.getImage().listAlteredStores()).hasSize(1));
        assertThat(countDivergentQuarantines(correctHost)).isEqualTo(1);
    }

    @Test
    void onlyOneMemberLacksItsStoreAtATime() {
        Fault copyDelay = scenario.network.holdMessages(hasType(StoreRequest.class));
        List<AdminResult> results = damage.startResolution(correctHost.getNodeId());
        scenario.runForMillis(10_000);

        assertThat(members)
                .filteredOn(host -> DamageScenario.isDamaged(host, 0))
                .hasSize(1);

        copyDelay.endFault();
        assertThat(scenario.awaitFirst(results)).isInstanceOf(Done.class);
    }

    /** Both rejected members see the decision and the reports at once, and neither learns that the other has acted. */
    @Test
    void onlyOneMemberGivesUpItsStoreOnSimultaneousReports() {
        Fault reportLoss = dropReports();
        List<AdminResult> results = logDecision(correctHost);
        Fault copyDelay = scenario.network.holdMessages(hasType(StoreRequest.class));
        Fault reportDelay = scenario.network.holdMessages(hasType(StoreReport.class));
        reportLoss.endFault();
        scenario.runForMillis(2_000);
        reportDelay.endFault();
        scenario.runForMillis(5);
        Fault laterReportDelay = scenario.network.holdMessages(hasType(StoreReport.class));
        scenario.runForMillis(400);
        laterReportDelay.endFault();
        scenario.runForMillis(5_000);

        assertThat(members)
                .filteredOn(host -> DamageScenario.isDamaged(host, 0))
                .hasSize(1);

        copyDelay.endFault();
        assertThat(scenario.awaitFirst(results)).isInstanceOf(Done.class);
    }

    @Test
    void lossOfTwoDisksDoesNotEndTheDispute() {
        damage.rebuildPeersFrom(alteredHost);
        scenario.runForMillis(30_000);

        assertThat(members)
                .extracting(host -> getDispute(host).content())
                .containsOnly(getDispute(alteredHost).content());
        damage.assertShardIsRefused();
    }

    @Test
    void decisionSurvivesAPowerLossOfEveryHost() {
        Fault copyLoss = scenario.network.dropMessages(hasType(StoreRequest.class));
        List<AdminResult> results = logDecision(correctHost);
        scenario.cluster.getHosts().forEach(Host::cutPower);
        copyLoss.endFault();
        scenario.cluster.getHosts().forEach(Host::startProcess);

        assertThat(scenario.awaitFirst(results)).isInstanceOf(Done.class);
        assertThat(members)
                .allSatisfy(
                        host -> assertThat(host.getImage().listAlteredStores()).isEmpty());
    }

    @Test
    void laterStoreOfTheKeptMemberIsNotChosen() {
        Fault reportLoss = dropReports();
        List<AdminResult> results = logDecision(correctHost);
        correctHost.killProcess();
        reportLoss.endFault();
        damage.rebuildMember(correctHost);

        assertThat(scenario.awaitFirst(results))
                .isInstanceOf(Failed.class)
                .asString()
                .contains("on no member");
        assertThat(members)
                .allSatisfy(host -> assertThat(countDivergentQuarantines(host)).isZero());
        damage.assertShardIsRefused();
    }

    @Test
    void laterDecisionReplacesAnEarlierOneDespiteItsDelayedNotice() {
        Fault reportLoss = dropReports();
        List<Envelope> notices = scenario.recordMessages(hasType(DecisionNotice.class));
        List<AdminResult> earlierResults = logDecision(alteredHost);

        List<AdminResult> laterResults = logDecision(correctHost);
        scenario.sendProbe(correctHost, notices.getFirst().message());
        scenario.runForMillis(1_000);
        reportLoss.endFault();

        assertThat(scenario.awaitFirst(earlierResults)).isInstanceOf(Failed.class);
        assertThat(scenario.awaitFirst(laterResults)).isInstanceOf(Done.class);
        assertThat(members)
                .allSatisfy(
                        host -> assertThat(host.getImage().listAlteredStores()).isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectedStoreOnAnOldDiskAnswersNoRead(boolean needsSnapshot) {
        DiskImage oldImage = alteredHost.getImage().createCopy();
        damage.resolveDispute(correctHost);
        alteredHost.replaceImage(oldImage);
        damage.submitDeposits(2, needsSnapshot ? 60 : 0);
        alteredHost.startProcess();

        scenario.runUntil(() -> alteredHost.isVerified() && !DamageScenario.isDamaged(alteredHost, 0));

        assertThat(alteredHost.getImage().listAlteredStores()).isEmpty();
    }

    @Test
    void invalidRequestsChangeNothing() {
        assertRefusal(new ResolveShard(99, correctHost.getNodeId()), "shardId=99");
        assertRefusal(new ResolveShard(2, correctHost.getNodeId()), "shardId=2 is not disputed");
        assertRefusal(new ResolveShard(0, "storage-1-0"), "storage-1-0 is not among the shard's members");
        damage.damageShardAndHoldRepair(copyHost, 0);
        assertRefusal(new ResolveShard(0, copyHost.getNodeId()), copyHost + " has no intact store");
        copyHost.killProcess();
        scenario.runForMillis(5_000);
        assertRefusal(new ResolveShard(0, copyHost.getNodeId()), copyHost + " must be running");

        assertThat(getDispute(correctHost).decision()).isNull();
    }

    /** Without its peers' reports, no member acts on a decision. */
    private Fault dropReports() {
        Fault reportLoss = scenario.network.dropMessages(hasType(StoreReport.class));
        scenario.runForMillis(4_000);
        return reportLoss;
    }

    private List<AdminResult> logDecision(StorageHost keptHost) {
        List<AdminResult> results = damage.startResolution(keptHost.getNodeId());
        scenario.runUntil(() -> members.stream()
                .map(host -> getDispute(host).decision())
                .allMatch(decision -> decision != null && decision.nodeId().equals(keptHost.getNodeId())));
        damage.waitForProblem("the store of " + keptHost + " was chosen");
        return results;
    }

    private void assertRefusal(ResolveShard command, String expectedReason) {
        assertThat(scenario.cluster.runCommand(command, Failed.class).reason()).contains(expectedReason);
    }

    private static long countDivergentQuarantines(StorageHost host) {
        return host.getImage().listQuarantines().stream()
                .filter(Quarantine::hasDifferentContent)
                .count();
    }

    private static ShardDispute getDispute(StorageHost host) {
        return host.getStatus().storeHealth().disputes().getFirst();
    }
}
