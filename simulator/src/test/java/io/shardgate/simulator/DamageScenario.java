package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasSender;
import static io.shardgate.simulator.Scenario.hasType;
import static io.shardgate.simulator.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.ClusterStatus.GroupStatus;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.RepairMessage.StoreRequest;
import io.shardgate.core.message.ReplicationMessage;
import io.shardgate.core.topology.StoreHealth;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.cluster.StorageLimits;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.disk.DiskSettings;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.TimingSettings;
import io.shardgate.storage.log.ControlEntry;
import io.shardgate.storage.runtime.ScrubSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Damages the stores of a {@link Scenario}, and controls their repair. */
record DamageScenario(Scenario scenario) {
    /** Creates a cluster whose members keep the log of about ten writes. */
    static Scenario createScenario(int groupCount, int shardCount, ScrubSettings scrub) {
        return createScenario(groupCount, shardCount, scrub, FormatLevels.MAX_SUPPORTED);
    }

    static Scenario createScenario(int groupCount, int shardCount, ScrubSettings scrub, int formatLevel) {
        StorageLimits limits = new StorageLimits(3_600_000, 1 << 24, 1 << 20, 1_000, 2_000, 4_000, scrub);
        return new Scenario(
                1,
                ClusterSettings.createDefault(groupCount, 2, shardCount)
                        .withBehavior(TimingSettings.DEFAULT, DiskSettings.DEFAULT, limits),
                cluster -> cluster.getHosts().forEach(host -> host.setMaxFormatLevel(formatLevel)));
    }

    static StoreId findStoreId(StorageHost host, int shardId) {
        return host.getImage().listStores().stream()
                .filter(storeId -> storeId.shardId() == shardId)
                .findFirst()
                .orElseThrow();
    }

    static boolean isDamaged(StorageHost host, int shardId) {
        StoreHealth health = host.getStatus().storeHealth();
        return health != null && health.isDamaged(shardId);
    }

    /** Damages a store, and runs until the node has quarantined it and told its peers. */
    void damageShard(StorageHost host, int shardId) {
        StoreId storeId = findStoreId(host, shardId);
        host.damageStore(storeId);
        host.revealDamage(storeId);
        scenario.runUntil(() -> !host.getImage().hasUndetectedDamage());
        scenario.runForMillis(20);
    }

    /** Damages a store, which stays damaged until the returned fault ends. */
    Fault damageShardAndHoldRepair(StorageHost host, int shardId) {
        Fault repairHold = holdCopies(host, shardId);
        damageShard(host, shardId);
        return repairHold;
    }

    Fault holdCopies(StorageHost receiver, int shardId) {
        return scenario.network.holdMessages(hasSender(receiver)
                .and(envelope -> envelope.message() instanceof StoreRequest request && request.shardId() == shardId));
    }

    /** Keeps the log of {@code follower} where it is. Its other messages still arrive. */
    Fault holdReplication(StorageHost follower) {
        return scenario.network.holdMessages(
                hasReceiver(follower).and(envelope -> envelope.message() instanceof ReplicationMessage));
    }

    /** Deposits 100 gold {@code count} times, and lets the members discard what they can of their logs. */
    void submitDeposits(int count) {
        for (int index = 0; index < count; index++) {
            scenario.submitDeposit();
        }
        scenario.runForMillis(1_500);
    }

    /** Like {@link #submitDeposits(int)}, for a player of {@code shardId}. */
    void submitDeposits(int shardId, int count) {
        for (int index = 0; index < count; index++) {
            scenario.completeWrite(scenario.createDeposit(
                    scenario.players.getShardPlayers(shardId).getFirst()));
        }
        scenario.runForMillis(1_500);
    }

    /** Like {@link #repairFromAlteredStore}, and runs until scrubs have disputed the shard. */
    StorageHost copyAlteredStore() {
        StorageHost correctHost = repairFromAlteredStore();
        scenario.runForMillis(30_000);
        return correctHost;
    }

    /** Repairs one follower from the altered store of the other, and restarts it before the next scrub. Returns the third member. */
    StorageHost repairFromAlteredStore() {
        StorageHost primary = scenario.getPrimary(0);
        StorageHost source = scenario.getSyncFollower(0);
        StorageHost follower = scenario.getAsyncFollower(0);
        Fault requestLoss =
                scenario.network.dropMessages(hasType(StoreRequest.class).and(hasReceiver(primary)));
        scenario.runUntilSent(hasType(ControlEntry.ScrubEnd.class));
        source.alterStore(findStoreId(source, 0), 0);
        damageShard(follower, 0);
        scenario.runUntil(() -> !follower.getImage().listAlteredStores().isEmpty());
        requestLoss.endFault();
        follower.killProcess();
        follower.startProcess();
        return primary;
    }

    void rebuildMember(StorageHost host) {
        host.replaceImage(new DiskImage());
        host.startProcess();
        scenario.runUntil(host::isVerified);
    }

    void rebuildPeersFrom(StorageHost source) {
        Fault requestLoss = scenario.network.dropMessages(
                hasType(StoreRequest.class).and(hasReceiver(source).negate()));
        for (StorageHost host : scenario.cluster.getGroupHosts(source.getGroupId())) {
            if (!host.equals(source)) {
                rebuildMember(host);
                scenario.cluster.waitUntilResolved(() -> Optional.of(scenario.fetchGroup(source.getGroupId()))
                        .filter(group -> !group.isHealthy())
                        .map(GroupStatus::problem));
            }
        }
        requestLoss.endFault();
    }

    /** Sends {@code shard resolve} for shard 0. The returned list receives the result. */
    List<AdminResult> startResolution(String keptNodeId) {
        List<AdminResult> results = new ArrayList<>();
        scenario.cluster
                .getAdmin()
                .sendCommand(new AdminCommand.ResolveShard(0, keptNodeId), 300 * SECOND, results::add);
        return results;
    }

    void resolveDispute(StorageHost keptHost) {
        assertThat(scenario.awaitFirst(startResolution(keptHost.getNodeId()))).isInstanceOf(AdminResult.Done.class);
    }

    void assertShardIsRefused() {
        for (StorageHost member : scenario.cluster.getGroupHosts(0)) {
            assertThat(scenario.awaitFirst(scenario.probeFreshRead(member))).isNotInstanceOf(DataReply.class);
        }
        StorageHost primary = scenario.getPrimary(0);
        assertThat(scenario.awaitFirst(
                        scenario.probeWrite(primary, 1, primary.getStatus().term())))
                .isNotInstanceOf(DataReply.class);
    }

    List<String> listProblems() {
        return scenario.cluster.fetchStatus().problems();
    }

    void waitForProblem(String expectedText) {
        scenario.cluster.waitUntilResolved(
                () -> Optional.of(listProblems().toString()).filter(problems -> !problems.contains(expectedText)));
    }
}
