package io.shardgate.simulator;

import static io.shardgate.simulator.DamageScenario.findStoreId;
import static io.shardgate.simulator.Scenario.hasType;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.disk.Quarantine;
import io.shardgate.core.message.DataMessage;
import io.shardgate.core.message.RepairMessage.StoreReport;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.SimulatedMetrics;
import io.shardgate.storage.log.ControlEntry;
import io.shardgate.storage.runtime.ScrubSettings;
import io.shardgate.storage.shard.StoreLineage;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The scrub finds the damage that no request meets, and replicas whose content differs. */
class ScrubTest {
    private static final int INTERVAL_MILLIS = 2_000;

    /** At this rate a step reads one row, so that a scrub lasts for seconds. */
    private final Scenario scenario = DamageScenario.createScenario(1, 1, new ScrubSettings(INTERVAL_MILLIS, 1_000));

    private final DamageScenario damage = new DamageScenario(scenario);
    private final StorageHost primary = scenario.getPrimary(0);
    private final StorageHost follower = scenario.getAsyncFollower(0);

    @BeforeEach
    void depositGold() {
        damage.submitDeposits(30);
    }

    @Test
    void damagedFileThatNoRequestReadsIsRepaired() {
        follower.damageStore(findStoreId(follower, 0));

        scenario.runUntil(() -> countEvents("shardgate_shard_repairs_total") == 1);

        assertThat(follower.getImage().hasUndetectedDamage()).isFalse();
        scenario.checkRecovery();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void outvotedStoreIsReplacedAndKept(boolean isPrimary) {
        StorageHost host = isPrimary ? primary : follower;
        host.alterStore(findStoreId(host, 0), 0);

        damage.waitForProblem("on " + host + " can hold writes that no other copy has");
        scenario.runForMillis(20_000);

        assertThat(scenario.cluster.getGroupHosts(0)).allSatisfy(member -> {
            assertThat(member.getImage().listAlteredStores()).isEmpty();
            assertThat(member.getImage().listQuarantines()).hasSize(member.equals(host) ? 1 : 0);
        });
        assertThat(readGauge(host, "shardgate_divergent_quarantines")).isEqualTo(1);
        assertThat(scenario.readGold(scenario.player)).isEqualTo(3_000);
        scenario.checkRecovery();
    }

    /** Otherwise the digest would count as that of the copy which repairs the store. */
    @Test
    void digestIsNotReportedOnceItsStoreIsDamaged() {
        scenario.runUntilSent(Scenario.hasSender(follower)
                .and(envelope -> envelope.message() instanceof StoreReport report && report.digest() != 0));
        scenario.network.holdMessages(hasType(StoreReport.class).and(Scenario.hasReceiver(primary)));
        List<Envelope> reports = scenario.recordMessages(Scenario.hasSender(follower)
                .and(envelope -> envelope.message() instanceof StoreReport report
                        && !report.damagedShardIds().isEmpty()));

        damage.damageShardAndHoldRepair(follower, 0);

        assertThat(reports).isNotEmpty().allMatch(envelope -> ((StoreReport) envelope.message()).digest() == 0);
    }

    @Test
    void threeDifferentDigestsOnlyRaiseAnAlert() {
        primary.alterStore(findStoreId(primary, 0), 0);
        follower.alterStore(findStoreId(follower, 0), 1);

        damage.waitForProblem("shard 0 has different content on its members");
        scenario.runForMillis(10_000);

        assertThat(scenario.cluster.getGroupHosts(0)).allSatisfy(member -> {
            assertThat(member.getImage().listQuarantines()).isEmpty();
            assertThat(readGauge(member, "shardgate_mismatched_shards")).isEqualTo(1);
        });
    }

    @Test
    void copyOfAnAlteredStoreOutvotesNobody() {
        StorageHost correctHost = damage.copyAlteredStore();

        assertThat(correctHost.getImage().listAlteredStores()).isEmpty();
        assertThat(correctHost.getImage().listQuarantines()).isEmpty();
        damage.waitForProblem("shard 0 has different content");
    }

    @Test
    void snapshotQuarantinesADisputedStore() {
        StorageHost correctHost = damage.copyAlteredStore();

        DiskImage disputedImage = correctHost.getImage().createCopy();
        damage.resolveDispute(correctHost);
        scenario.checkRecovery();
        correctHost.replaceImage(disputedImage);
        damage.submitDeposits(60);
        scenario.checkRecovery();

        assertThat(correctHost.getImage().listQuarantines())
                .singleElement()
                .matches(quarantine -> quarantine.reason().contains("could not decide"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damagedDisputedStoreIsKept(boolean isRestarted) {
        StorageHost correctHost = damage.copyAlteredStore();

        damage.damageShard(correctHost, 0);
        if (isRestarted) {
            correctHost.killProcess();
            correctHost.startProcess();
        }
        scenario.runForMillis(60_000);

        assertThat(correctHost.getImage().listQuarantines()).anyMatch(Quarantine::hasDifferentContent);
    }

    @Test
    void quarantineOfANodeHasDifferentContentOnlyDuringADispute() {
        assertThat(StoreLineage.createNodeReason(primary.getImage()::readStateFile, "damage"))
                .isEqualTo("damage");

        StorageHost correctHost = damage.copyAlteredStore();

        assertThat(StoreLineage.createNodeReason(correctHost.getImage()::readStateFile, "damage"))
                .startsWith(Quarantine.DIFFERENT_CONTENT);
    }

    @Test
    void confirmedCopyOutvotesAnAlteredStore() {
        damage.damageShard(follower, 0);
        scenario.runForMillis(30_000);

        primary.alterStore(findStoreId(primary, 0), 0);

        damage.waitForProblem("on " + primary + " can hold writes that no other copy has");
    }

    @Test
    void replacedDirectoryWithADisputedStoreMustBeKept() {
        StorageHost correctHost = damage.copyAlteredStore();
        DiskImage correctImage = correctHost.getImage();
        damage.rebuildMember(correctHost);

        correctHost.replaceImage(correctImage);
        correctHost.startProcess();
        scenario.runForMillis(1_000);

        assertThat(scenario.fetchGroup(0).problem())
                .contains("was replaced by", "archive the directory")
                .doesNotContain("empty the directory");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void rebuildCopiesTheStoreOfTheOtherFollower(boolean isAsyncFollower, boolean dropsReports) {
        StorageHost target = isAsyncFollower ? follower : scenario.getSyncFollower(0);
        scenario.runUntilSent(hasType(ControlEntry.ScrubEnd.class));
        primary.alterStore(findStoreId(primary, 0), 0);
        if (dropsReports) {
            // Without reports, the snapshot copies the store itself.
            scenario.network.dropMessages(hasType(StoreReport.class).and(Scenario.hasReceiver(target)));
        }

        damage.rebuildMember(target);

        assertThat(target.getImage().listAlteredStores()).isEmpty();
    }

    @Test
    void writesAreAppliedDuringAScrubAndItsDigestsAreEqual() {
        scenario.runUntilSent(hasType(ControlEntry.ScrubBegin.class));
        List<Envelope> ends = scenario.recordMessages(hasType(ControlEntry.ScrubEnd.class));
        Fault snapshotDelay = follower.getProcess().stallLane(WorkerLane.APPLY);
        for (int index = 0; index < 20; index++) {
            scenario.submitDeposit();
        }
        snapshotDelay.endFault();

        scenario.runUntil(() -> scenario.cluster.getGroupHosts(0).stream()
                .allMatch(host -> host.getDisk().getAppliedSequences().containsValue(scenario.getTokenSequence())));
        assertThat(ends).isEmpty();

        scenario.awaitFirst(ends);
        scenario.runForMillis(500);
        assertThat(readGauge(follower, "shardgate_scrub_age_seconds")).isLessThan(1);
        assertThat(damage.listProblems()).isEmpty();
    }

    @Test
    void scrubAgeGrowsWhileAMemberIsDownAndSurvivesItsRestart() {
        scenario.runUntilSent(hasType(ControlEntry.ScrubEnd.class));
        damage.submitDeposits(5);
        follower.killProcess();
        scenario.runForMillis(20_000);

        follower.startProcess();

        assertThat(readGauge(follower, "shardgate_scrub_age_seconds")).isGreaterThan(20);
        scenario.runUntil(() -> readGauge(follower, "shardgate_scrub_age_seconds") < 1);
    }

    @Test
    void disputedStoreWithWrongRowsAnswersNoRead() {
        damage.copyAlteredStore();

        for (StorageHost member : scenario.cluster.getGroupHosts(0)) {
            if (!member.getImage().listAlteredStores().isEmpty()) {
                assertThat(scenario.awaitFirst(scenario.probeRead(member, scenario.getTokenSequence())))
                        .as("the answer from an altered store")
                        .isNotInstanceOf(DataMessage.DataReply.class);
            }
        }
    }

    private long countEvents(String name) {
        return scenario.context.coverage().getCounts().getOrDefault(name, 0L);
    }

    private static double readGauge(StorageHost host, String name) {
        return ((SimulatedMetrics) host.getProcess().getMetrics()).readGauge(name);
    }
}
