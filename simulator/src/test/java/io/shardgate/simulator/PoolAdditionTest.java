package io.shardgate.simulator;

import static io.shardgate.simulator.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminCommand.AddPool;
import io.shardgate.core.admin.AdminCommand.BindPool;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.ClusterStatus.PoolStatus;
import io.shardgate.core.admin.PoolSpecification;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.PoolNotice;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.workload.Player;
import io.shardgate.storage.log.ControlEntry;
import java.util.ArrayDeque;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code pool add} under load, through crashes, lost metadata and forced recoveries. */
class PoolAdditionTest extends PoolScenario {
    private static final AddPool ADD_LATE = new AddPool(new PoolSpecification("late", 4, ""));

    enum Step {
        PROPOSAL_SENT(envelope -> envelope.message() instanceof PoolNotice),
        PROPOSAL_APPENDED(envelope -> envelope.hasContent(ControlEntry.PoolChange.class)),
        PROPOSAL_REPORTED(envelope -> envelope.message() instanceof Heartbeat heartbeat
                && heartbeat.pools() != null
                && heartbeat.pools().proposal() != null),
        POOL_SENT(envelope -> envelope.message() instanceof PoolNotice notice
                && notice.pools().pools().size() == 2),
        POOL_APPENDED(envelope -> envelope.hasContent(ControlEntry.PoolChange.class)),
        POOL_REPORTED(envelope -> envelope.message() instanceof Heartbeat heartbeat
                && heartbeat.pools() != null
                && heartbeat.pools().pools().size() == 2);

        @SuppressWarnings("ImmutableEnumChecker")
        final Predicate<Envelope> filter;

        Step(Predicate<Envelope> filter) {
            this.filter = filter;
        }
    }

    enum Failure {
        COORDINATOR,
        METADATA,
        PRIMARY,
        FOLLOWER_DISK,
        POWER
    }

    @BeforeEach
    void createPools() {
        createCluster(2, new PoolSpecification("eu", 2, EVEN_REGION));
    }

    static Stream<Arguments> listCrashes() {
        return Stream.of(Step.values())
                .flatMap(step -> Stream.of(Failure.values()).map(failure -> Arguments.of(step, failure)));
    }

    @ParameterizedTest
    @MethodSource("listCrashes")
    void additionSurvivesACrash(Step step, Failure failure) {
        scenario.workload.startLoad(SECOND / 50, 0);
        List<AdminResult> results = startCommand(ADD_LATE, 50);
        Queue<Step> remainingSteps = new ArrayDeque<>(EnumSet.range(Step.PROPOSAL_SENT, step));
        // The workload can run the scheduler past several steps at once, so the observer itself injects the failure.
        scenario.network.addObserver(envelope -> {
            if (!remainingSteps.isEmpty()
                    && remainingSteps.element().filter.test(envelope)
                    && remainingSteps.remove() == step) {
                scenario.context.scheduler().scheduleAction(0, () -> injectFailure(failure));
            }
        });
        scenario.runUntil(remainingSteps::isEmpty);
        scenario.runForMillis(3_000);
        cluster.getHosts().forEach(Host::startProcess);

        assertThat(scenario.awaitFirst(results)).isEqualTo(new AdminResult.Done("Pool late has the shards 4 to 7"));
        assertThat(listOwners("late")).containsExactly(0, 1, 0, 1);
        scenario.checkRecovery();
    }

    private void injectFailure(Failure failure) {
        switch (failure) {
            case COORDINATOR -> scenario.getElectedCoordinator().killProcess();
            case METADATA -> loseMetadata();
            case PRIMARY -> scenario.getPrimary(0).cutPower();
            case FOLLOWER_DISK -> scenario.getSyncFollower(0).replaceImage(new DiskImage());
            case POWER -> cluster.getHosts().forEach(Host::cutPower);
        }
    }

    @Test
    void membersHaveTheirStoresBeforeTheShardsBegin() {
        startCommand(new AddPool(new PoolSpecification("late", 100, ODD_REGION)), 50);
        scenario.getAsyncFollower(1).setTaskDelayNanos(SECOND / 20);
        scenario.runUntilSent(Step.POOL_SENT.filter);

        assertThat(cluster.getGroupHosts(1))
                .allSatisfy(host -> assertThat(host.getImage().listStores()).hasSize(101));
    }

    @Test
    void poolWaitsForAGroupThatGetsNoneOfItsShards() {
        Fault loss = scenario.network.dropMessages(
                Step.PROPOSAL_SENT.filter.and(Scenario.hasReceiver(scenario.getPrimary(0))));
        scenario.awaitFirst(startCommand(new AddPool(new PoolSpecification("late", 1, ODD_REGION)), 8));

        assertThat(cluster.fetchStatus().problems())
                .containsExactly("pool 'late' is being added: groupId=0 has not stored the new pool");
        loss.endFault();
        scenario.runForMillis(4_000);
        assertThat(listOwners("late")).containsExactly(1);
    }

    @Test
    void invalidRequestsChangeNothing() {
        assertThat(getFailure(new AddPool(new PoolSpecification("eu", 3, "")))).contains("shardCount=2");
        assertThat(getFailure(new AddPool(new PoolSpecification("eu", 2, ODD_REGION))))
                .contains("pool bind");
        assertThat(getFailure(new AddPool(new PoolSpecification("default", 2, ""))))
                .contains("already in use");
        assertThat(getFailure(new AddPool(new PoolSpecification("a:b", 2, "")))).contains("ASCII letters");
        assertThat(getFailure(new AddPool(new PoolSpecification("late", 16_381, ""))))
                .contains("at most the 16380");
        assertThat(getFailure(new AddPool(new PoolSpecification("late", 1, "other"))))
                .contains("region=other");
        completeCommand(new AddPool(new PoolSpecification("eu", 2, "")));

        assertThat(listPoolNames()).containsExactly("default", "eu");
    }

    @Test
    void concurrentAdditionsGetDifferentShards() {
        List<AdminResult> results = startCommand(ADD_LATE, 50);
        completeCommand(new AddPool(new PoolSpecification("other", 2, "")));

        assertThat(scenario.awaitFirst(results)).isInstanceOf(AdminResult.Done.class);
        assertThat(cluster.fetchStatus().shards()).hasSize(10);
        scenario.checkRecovery();
    }

    @Test
    void emptyCoordinatorsRebuildPoolsAndBindings() {
        completeCommand(ADD_LATE);
        completeCommand(new BindPool("late", ODD_REGION));
        List<PoolStatus> expectedPools = cluster.fetchStatus().pools();
        cluster.getHosts().forEach(Host::cutPower);
        loseMetadata();
        scenario.checkRecovery();

        assertThat(cluster.fetchStatus().pools()).isEqualTo(expectedPools);
        assertThat(getFailure(new AdminCommand.MoveShard(4, 0))).contains("bound to region=" + ODD_REGION);
    }

    @Test
    void additionAfterARebuildWaitsForEveryOwner() {
        cluster.getGroupHosts(1).forEach(Host::killProcess);
        loseMetadata();
        scenario.awaitFirst(startCommand(ADD_LATE, 15));

        assertThat(listPoolNames()).containsExactly("default", "eu");
        cluster.getHosts().forEach(Host::startProcess);
        completeCommand(ADD_LATE);
        assertThat(listOwners("late")).containsExactly(0, 1, 0, 1);
    }

    @Test
    void oldMetadataDoesNotReuseShardIds() {
        Map<String, byte[]> oldContents = cluster.getMetadata().copyContents();
        completeCommand(ADD_LATE);
        cluster.getMetadata().restoreContents(oldContents);
        completeCommand(new AddPool(new PoolSpecification("other", 2, "")));

        assertThat(listPoolNames()).containsExactly("default", "eu", "late", "other");
        scenario.checkRecovery();
    }

    /** The survivor's disk is from the moment at which it had logged the proposal and had created no store. */
    @Test
    void forcedRecoveryDoesNotCreateAMovedShardAgain() {
        StorageHost survivor = scenario.getSyncFollower(1);
        List<AdminResult> results = startCommand(new AddPool(new PoolSpecification("late", 2, "")), 50);
        scenario.runUntilSent(Step.PROPOSAL_APPENDED.filter.and(Scenario.hasReceiver(survivor)));
        long proposalIndex = scenario.getPrimary(1).getStatus().lastIndex();
        scenario.runUntil(() -> survivor.getStatus().durableIndex() >= proposalIndex);
        DiskImage oldImage = survivor.getImage().createCopy();
        assertThat(oldImage.listStores()).hasSize(1);
        scenario.awaitFirst(results);
        Player player = scenario.players.getShardPlayers(5).getFirst();
        scenario.completeWrite(scenario.createDeposit(player));
        scenario.completeMove(5, 0);

        cluster.getGroupHosts(1).forEach(host -> host.replaceImage(host.equals(survivor) ? oldImage : new DiskImage()));
        cluster.getHosts().forEach(Host::startProcess);
        scenario.runForMillis(3_000);
        completeCommand(new AdminCommand.RecoverGroup(1));

        scenario.checkRecovery();
        assertThat(scenario.readGold(player)).isGreaterThanOrEqualTo(100);
    }

    @Test
    void recoveredGroupKnowsThePoolsWhenItServes() {
        scenario.router.getRouter().setIgnoringMapUpdates(true);
        completeCommand(new AddPool(new PoolSpecification("late", 1, ODD_REGION)));
        scenario.network.dropMessages(Step.PROPOSAL_SENT.filter);
        cluster.getGroupHosts(0).forEach(host -> host.replaceImage(new DiskImage()));
        cluster.getHosts().forEach(Host::startProcess);
        scenario.runForMillis(3_000);
        completeCommand(new AdminCommand.RecoverGroup(0, List.of(), List.of(0, 2, 3)));
        scenario.readGold(scenario.player);

        assertThat(scenario.runCommand("SET", "{@late:1}", "1").getText()).isEqualTo("OK");
    }
}
