package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasType;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.ControlMessage;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.message.ReplicationMessage.FollowReply;
import io.shardgate.protocol.SessionToken;
import io.shardgate.protocol.ShardIds;
import io.shardgate.simulator.check.ConvergenceChecker;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.storage.log.ControlEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A forced recovery keeps what survives of a split shard, and no session reads past its own lost write. */
class SplitRecoveryTest extends SplitFixture {
    private final StorageHost survivor = scenario.getAsyncFollower(0);

    @Test
    void splitStandsAlthoughTheSurvivorLacksIt() {
        String keptToken = incrementKey(incrementKey("NEW", LOWER_KEY), UPPER_KEY);
        Fault lag = splitWithoutSurvivor(() -> {});
        String lostToken = incrementKey(keptToken, UPPER_KEY);

        recoverFrom(survivor, lag);

        assertThat(fetchShardIds()).containsExactly(LOWER_ID, UPPER_ID);
        assertThat(readKey(keptToken, UPPER_KEY).getElement(1).getText()).isEqualTo("1");
        Reply siblingRead = readKey(lostToken, LOWER_KEY);
        assertThat(siblingRead.getElement(1).getText()).isEqualTo("1");
        assertThat(readKey(siblingRead.getElement(0).getText(), UPPER_KEY).toString())
                .startsWith("-BADTOKEN");
        ConvergenceChecker.waitUntilConverged(scenario.cluster);
    }

    @Test
    void lostWriteOfTheParentIsRefusedAfterTheSessionHasUsedTheOtherChild() {
        incrementKey("NEW", UPPER_KEY);
        List<String> tokens = new ArrayList<>();
        ReleasedSession releasedSession = new ReleasedSession();
        Fault lag = splitWithoutSurvivor(() -> {
            tokens.add(incrementKey("NEW", UPPER_KEY));
            releasedSession.runCall("INCR", UPPER_KEY);
        });
        scenario.completeMove(LOWER_ID, 1);

        recoverFrom(survivor, lag);

        assertThat(scenario.runCommand("GET", UPPER_KEY)).hasToString("1");
        String token = incrementKey(tokens.getFirst(), LOWER_KEY);
        assertThat(readKey(token, UPPER_KEY).toString()).startsWith("-BADTOKEN");
        assertThat(releasedSession.runCall("INCR", LOWER_KEY)).hasToString("2");
        assertThat(releasedSession.runCall("GET", UPPER_KEY).toString()).startsWith("-BADTOKEN");
    }

    @Test
    void releasedClientGetsOneRefusalForALostWriteOfAChild() {
        scenario.completeSplit(0);
        scenario.completeMove(LOWER_ID, 1);
        Fault lag = stopReplicationTo(survivor);
        ReleasedSession session = new ReleasedSession();
        session.runCall("INCR", UPPER_KEY);

        recoverFrom(survivor, lag);

        assertThat(session.runCall("INCR", LOWER_KEY)).hasToString("1");
        assertThat(session.runCall("GET", UPPER_KEY).toString()).startsWith("-BADTOKEN");
        assertThat(session.runCall("GET", LOWER_KEY)).hasToString("1");
        assertThat(session.runCall("GET", UPPER_KEY)).hasToString("null");
    }

    @Test
    void splitThatOnlyARouterHasSeenIsUndone() {
        String keptToken = incrementKey("NEW", UPPER_KEY);
        scenario.router.getRouter().setIgnoringMapUpdates(true);
        List<Envelope> splits = scenario.recordMessages(hasType(ControlEntry.Split.class));
        Fault lag = scenario.network.dropMessages(envelope -> !splits.isEmpty()
                && ((envelope.receiver().equals(survivor) && envelope.sender() instanceof StorageHost)
                        || (envelope.message() instanceof ControlMessage.Heartbeat heartbeat
                                && heartbeat.shards() != null)));
        scenario.runForMillis(2_000);
        scenario.cluster.getAdmin().sendCommand(new AdminCommand.SplitShard(0), 0, _ -> {});
        scenario.awaitFirst(splits);
        String lostToken = incrementKey(keptToken, UPPER_KEY);
        assertThat(SessionToken.parseToken(lostToken.getBytes(UTF_8)).getSequence(UPPER_ID))
                .isPositive();

        recoverFrom(survivor, lag);

        assertThat(fetchShardIds()).containsExactly(0);
        assertThat(readKey(keptToken, UPPER_KEY).getElement(1).getText()).isEqualTo("1");
        assertThat(readKey(lostToken, UPPER_KEY).toString()).startsWith("-BADTOKEN");
        scenario.completeSplit(0);
        assertThat(readKey(lostToken, UPPER_KEY).toString()).startsWith("-BADTOKEN");
    }

    @Test
    void cloneThatIsAheadOfTheSavedStateReplacesItsLostParent() {
        incrementKey("NEW", UPPER_KEY);
        prepareSplit(0);
        String token = incrementKey("NEW", UPPER_KEY);

        survivor.cutPower();
        survivor.getImage().deleteStore(new StoreId(0, 0));
        recoverFrom(survivor, () -> {});

        assertThat(readKey(token, UPPER_KEY).getElement(1).getText()).isEqualTo("2");
    }

    @Test
    void cloneThatIsAheadOfTheSavedStateReplacesItsLostSibling() {
        String token = incrementKey("NEW", UPPER_KEY);
        Fault lag = splitWithoutSurvivor(() -> {});

        survivor.cutPower();
        List.of(0, UPPER_ID).forEach(shardId -> survivor.getImage().deleteStore(new StoreId(shardId, 0)));
        recoverFrom(survivor, lag);

        assertThat(readKey(token, UPPER_KEY).getElement(1).getText()).isEqualTo("1");
    }

    @Test
    void cloneOfALostParentTakesTheLoggedWritesOfASplitThatStands() {
        incrementKey("NEW", UPPER_KEY);
        Predicate<Envelope> isSwitchRequest =
                envelope -> envelope.message() instanceof ControlMessage.SplitRequest request && request.isSwitchDue();
        Fault switchDelay = scenario.network.dropMessages(isSwitchRequest);
        scenario.cluster.getAdmin().sendCommand(new AdminCommand.SplitShard(0), 0, _ -> {});
        scenario.runUntilSent(isSwitchRequest);
        DiskImage preparedImage = survivor.getImage().createCopy();
        String token = incrementKey("NEW", UPPER_KEY);
        Fault lag = stopReplicationTo(survivor);
        switchDelay.endFault();
        scenario.runUntilSent(hasType(ControlEntry.Split.class));
        StoreId cloneId = new StoreId(UPPER_ID, 0);
        survivor.damageStore(new StoreId(0, 0));
        survivor.revealDamage(new StoreId(0, 0));
        scenario.runForMillis(1_500);
        survivor.cutPower();
        survivor.getImage().deleteStore(new StoreId(LOWER_ID, 0));
        survivor.getImage().restoreStore(preparedImage, cloneId);
        survivor.getImage()
                .listQuarantines()
                .forEach(files -> survivor.getImage().deleteQuarantine(files.name()));

        recoverFrom(survivor, lag);

        assertThat(readKey(token, UPPER_KEY).toString()).endsWith(", 2]");
    }

    @Test
    void cloneOfALostParentTakesLoggedWritesWhoseCommitItsHolderHasNotSaved() {
        incrementKey("NEW", UPPER_KEY);
        Predicate<Envelope> isSwitchRequest =
                envelope -> envelope.message() instanceof ControlMessage.SplitRequest request && request.isSwitchDue();
        Fault switchDelay = scenario.network.dropMessages(isSwitchRequest);
        scenario.cluster.getAdmin().sendCommand(new AdminCommand.SplitShard(0), 0, _ -> {});
        scenario.runUntilSent(isSwitchRequest);
        DiskImage preparedImage = survivor.getImage().createCopy();
        String token = incrementKey("NEW", UPPER_KEY);
        Fault lag = stopReplicationTo(survivor);
        copyLogTo(preparedImage);
        switchDelay.endFault();
        scenario.runUntil(() -> fetchShardIds().contains(UPPER_ID));
        preparedImage.deleteStore(new StoreId(0, 0));
        survivor.replaceImage(preparedImage);

        recoverFrom(survivor, lag);

        assertThat(readKey(token, UPPER_KEY).toString()).endsWith(", 2]");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cloneTakesTheWritesOfALogThatHasTheSplit(boolean isBehindSavedState) {
        incrementKey("NEW", UPPER_KEY);
        Fault switchDelay = prepareSplit(0);
        DiskImage oldImage = createImageWithLaggingClone(isBehindSavedState);
        String token = incrementKey("NEW", UPPER_KEY);
        switchDelay.endFault();
        scenario.runUntil(() -> fetchShardIds().contains(UPPER_ID));
        copyLogTo(oldImage);
        survivor.replaceImage(oldImage);
        loseOtherDisks(survivor, () -> {});

        // Another primary would get no more than the holder reports.
        assertThat(fetchPreview(0).shards()).map(shard -> shard.sequence()).containsExactly(3L, 3L);
        runRecovery(new AdminCommand.RecoverGroup(0));
        assertThat(readKey(token, UPPER_KEY).toString()).endsWith(", 3]");
    }

    @Test
    void childThatIsAheadOfTheSavedSplitIsReportedWithItsLoggedWrites() {
        Fault switchDelay = prepareSplit(0);
        DiskImage oldImage = createImageWithLaggingClone(false);
        switchDelay.endFault();
        scenario.runUntil(() -> fetchShardIds().contains(UPPER_ID));
        incrementKey("NEW", UPPER_KEY);
        while (survivor.getImage().getStoreSequence(new StoreId(UPPER_ID, 0)) == 0) {
            scenario.runCommand("SET", UPPER_KEY + "padding", "x".repeat(4_000));
            survivor.requestFlush();
            scenario.runForMillis(1_000);
        }
        List.of(LOWER_ID, UPPER_ID)
                .forEach(shardId -> oldImage.restoreStore(survivor.getImage(), new StoreId(shardId, 0)));
        String token = incrementKey("NEW", UPPER_KEY);
        scenario.runForMillis(100);
        copyLogTo(oldImage);
        survivor.replaceImage(oldImage);
        loseOtherDisks(survivor, () -> {});

        assertThat(fetchPreview(0).shards())
                .filteredOn(shard -> shard.shardId() == UPPER_ID)
                .map(shard -> shard.sequence())
                .containsExactly(parseToken(token).getSequence(UPPER_ID));
        runRecovery(new AdminCommand.RecoverGroup(0));
        assertThat(readKey(token, UPPER_KEY).toString()).endsWith(", 3]");
    }

    @Test
    void cloneOfAFollowerInAnotherGroupTakesItsLoggedWrites() {
        incrementKey("NEW", UPPER_KEY);
        Fault switchDelay = prepareSplit(0);
        DiskImage oldImage = createImageWithLaggingClone(true);
        switchDelay.endFault();
        scenario.runUntil(() -> fetchShardIds().contains(UPPER_ID));
        scenario.completeMove(LOWER_ID, 1);
        scenario.completeMove(UPPER_ID, 1);
        waitUntilStoresAreDeleted(0);
        scenario.cluster.getGroupHosts(1).forEach(host -> host.replaceImage(new DiskImage()));
        Fault lag = stopReplicationTo(survivor);
        survivor.replaceImage(oldImage);
        survivor.startProcess();
        scenario.cluster.getGroupHosts(1).forEach(StorageHost::startProcess);
        scenario.runForMillis(10_000);
        scenario.network.dropMessages(
                Scenario.hasReceiver(survivor).and(hasType(Append.class).or(hasType(FollowReply.class))));
        lag.endFault();

        runRecovery(new AdminCommand.RecoverGroup(1));

        assertThat(scenario.runCommand("GET", UPPER_KEY)).hasToString("2");
    }

    @Test
    void cloneReplacesALostParentThatTheSavedStateLacks() {
        incrementKey("NEW", UPPER_KEY);
        scenario.runForMillis(2_000);
        DiskImage oldImage = survivor.getImage().createCopy();
        scenario.completeSplit(0);
        prepareSplit(UPPER_ID);
        String token = incrementKey("NEW", UPPER_KEY);
        scenario.runForMillis(100);
        copyLogTo(oldImage);
        StoreId cloneId = new StoreId(ShardIds.getChildId(UPPER_ID, 0), 0);
        List.of(cloneId, new StoreId(LOWER_ID, 0))
                .forEach(storeId -> oldImage.restoreStore(survivor.getImage(), storeId));
        oldImage.deleteStore(new StoreId(0, 0));

        survivor.replaceImage(oldImage);
        recoverFrom(survivor, () -> {});

        assertThat(readKey(token, UPPER_KEY).getElement(1).getText()).isEqualTo("2");
    }

    @Test
    void cloneTakesTheLoggedWritesOfALostParentThatTheSavedStateLacks() {
        incrementKey("NEW", UPPER_KEY);
        scenario.runForMillis(2_000);
        DiskImage oldImage = survivor.getImage().createCopy();
        scenario.completeSplit(0);
        prepareSplit(UPPER_ID);
        List.of(ShardIds.getChildId(UPPER_ID, 0), LOWER_ID)
                .forEach(shardId -> oldImage.restoreStore(survivor.getImage(), new StoreId(shardId, 0)));
        String token = incrementKey("NEW", UPPER_KEY);
        scenario.runForMillis(100);
        copyLogTo(oldImage);
        oldImage.deleteStore(new StoreId(0, 0));
        survivor.replaceImage(oldImage);
        loseOtherDisks(survivor, () -> {});

        assertThat(fetchPreview(0).shards())
                .filteredOn(shard -> shard.shardId() == UPPER_ID)
                .map(shard -> shard.sequence())
                .containsExactly(parseToken(token).getSequence(UPPER_ID));
        runRecovery(new AdminCommand.RecoverGroup(0));
        assertThat(readKey(token, UPPER_KEY).getElement(1).getText()).isEqualTo("2");
    }

    @Test
    void childContinuesFromAStoreThatTheLogCompletesBeforeItsHandoff() {
        incrementKey("NEW", UPPER_KEY);
        scenario.runForMillis(2_000);
        DiskImage oldImage = survivor.getImage().createCopy();
        String token = incrementKey("NEW", UPPER_KEY);
        scenario.startMove(0, 1);
        scenario.runUntilSent(hasType(ControlEntry.MoveOutEnd.class));
        long endIndex = scenario.getPrimary(0).getStatus().lastIndex();
        scenario.runUntil(() -> survivor.getImage().getLastLogIndex() >= endIndex);
        copyLogTo(oldImage);
        scenario.runForMillis(5_000);
        scenario.completeMove(0, 0);
        scenario.completeSplit(0);
        waitUntilStoresAreDeleted(1);

        survivor.replaceImage(oldImage);
        loseOtherDisks(survivor, () -> {});
        runRecovery(new AdminCommand.RecoverGroup(0));

        assertThat(readKey(token, UPPER_KEY).getElement(1).getText()).isEqualTo("2");
    }

    /** Increments the key. The image has that write in its log, but only a clone without it. */
    private DiskImage createImageWithLaggingClone(boolean savesState) {
        DiskImage preparedImage = survivor.getImage().createCopy();
        incrementKey("NEW", UPPER_KEY);
        scenario.runForMillis(100);
        if (savesState) {
            survivor.damageStore(new StoreId(0, 0));
            survivor.revealDamage(new StoreId(0, 0));
        }
        scenario.runForMillis(1_500);
        DiskImage image = survivor.getImage().createCopy();
        List.of(0, LOWER_ID).forEach(shardId -> image.deleteStore(new StoreId(shardId, 0)));
        image.restoreStore(preparedImage, new StoreId(UPPER_ID, 0));
        return image;
    }

    /** Every member clones the store, and the primary logs the split only after the returned fault. */
    private Fault prepareSplit(int shardId) {
        Predicate<Envelope> isSwitchRequest =
                envelope -> envelope.message() instanceof ControlMessage.SplitRequest request && request.isSwitchDue();
        Fault switchDelay = scenario.network.dropMessages(isSwitchRequest);
        scenario.cluster.getAdmin().sendCommand(new AdminCommand.SplitShard(shardId), 0, _ -> {});
        scenario.runUntilSent(isSwitchRequest);
        return switchDelay;
    }

    private void copyLogTo(DiskImage oldImage) {
        while (oldImage.getLastLogIndex() < survivor.getImage().getLastLogIndex()) {
            oldImage.appendLogEntry(survivor.getImage().findLogEntry(oldImage.getLastLogIndex() + 1));
        }
    }

    /** The survivor prepares the split, and then receives neither the writes of {@code lostWrites} nor any later entry. */
    private Fault splitWithoutSurvivor(Runnable lostWrites) {
        Predicate<Envelope> isSwitchRequest =
                envelope -> envelope.message() instanceof ControlMessage.SplitRequest request && request.isSwitchDue();
        Fault switchDelay = scenario.network.dropMessages(isSwitchRequest);
        List<AdminResult> results = new ArrayList<>();
        scenario.cluster
                .getAdmin()
                .sendCommand(new AdminCommand.SplitShard(0), SimulatedCluster.LIVENESS_TIMEOUT_NANOS, results::add);
        scenario.runUntilSent(isSwitchRequest);
        Fault lag = stopReplicationTo(survivor);
        lostWrites.run();
        switchDelay.endFault();
        assertThat(scenario.awaitFirst(results)).isInstanceOf(AdminResult.Done.class);
        return lag;
    }
}
