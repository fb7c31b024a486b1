package io.shardgate.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.PreviewRecovery;
import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.ClusterStatus.GroupStatus;
import io.shardgate.core.admin.RecoveryPreview;
import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.protocol.SessionToken;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.disk.OlderDataEditor;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** A cluster with one counter in shard 0, whose groups lose disks and are recovered. */
abstract class RecoveryFixture {
    /** The handshake of a client that sends no entries of participants, and no summary. */
    static final String PLAIN_HANDSHAKE = "MULTIPLEX POOLS TRANSACTIONS SPLITS";

    private static final long WRITE_BACK_MILLIS = 15_000;

    final Scenario scenario;
    final String key;
    private int requestCount;
    private List<Reply> participantPushes = List.of();

    RecoveryFixture(int groupCount, int shardCount) {
        this(new Scenario(groupCount, shardCount));
    }

    RecoveryFixture(int groupCount, int shardCount, int formatLevel) {
        this(ClusterSettings.createDefault(groupCount, 2, shardCount), formatLevel);
    }

    RecoveryFixture(ClusterSettings settings, int formatLevel) {
        this(new Scenario(
                1, settings, cluster -> cluster.getHosts().forEach(host -> host.setMaxFormatLevel(formatLevel))));
    }

    RecoveryFixture(Scenario scenario) {
        this.scenario = scenario;
        key = scenario.player.getProfileKey() + ":counter";
    }

    final Fault stopReplicationTo(StorageHost follower) {
        scenario.runForMillis(100);
        return scenario.network.dropMessages(
                Scenario.hasReceiver(follower).and(envelope -> envelope.sender() instanceof StorageHost));
    }

    /** The first router then misses every change of the shard map. */
    final Fault disconnectRouterFromCoordinators() {
        return scenario.network.dropMessages(Scenario.hasReceiver(scenario.router)
                .and(envelope -> scenario.cluster.getCoordinators().contains(envelope.sender())));
    }

    /** Restarts the other two members with empty disks. {@code fault} ends while they are stopped. */
    final void loseOtherDisks(StorageHost survivor, Fault fault) {
        List<StorageHost> members = scenario.cluster.getGroupHosts(survivor.getGroupId());
        members.stream().filter(host -> !host.equals(survivor)).forEach(host -> host.replaceImage(new DiskImage()));
        fault.endFault();
        List<Envelope> appointments = scenario.recordMessages(
                Scenario.hasType(Appoint.class).and(envelope -> members.contains(envelope.receiver())));
        members.forEach(StorageHost::startProcess);
        scenario.runForMillis(10_000);
        assertThat(appointments)
                .as("the appointments of a group with two blank members")
                .isEmpty();
        assertThat(scenario.cluster.findPrimary(survivor.getGroupId()))
                .as("the primary of a group with two blank members")
                .isNull();
        assertThat(scenario.cluster.fetchStatus().groups())
                .filteredOn(group -> group.groupId() == survivor.getGroupId())
                .map(GroupStatus::isServing)
                .as("a group with two blank members serves")
                .containsExactly(false);
    }

    final void recoverFrom(StorageHost survivor, Fault fault) {
        loseOtherDisks(survivor, fault);
        runRecovery(new RecoverGroup(survivor.getGroupId()));
    }

    /** Restarts a group with the rows that its trades would have left at format level 4. */
    final void removeReceipts(int groupId) {
        scenario.runForMillis(WRITE_BACK_MILLIS);
        List<StorageHost> members = scenario.cluster.getGroupHosts(groupId);
        members.forEach(OlderDataEditor::flushStores);
        members.forEach(Host::killProcess);
        DiskImage image = members.getFirst().getImage();
        image.listStores()
                .forEach(storeId ->
                        scenario.checkers.shards().forgetRows(storeId.shardId(), image.getStoreSequence(storeId)));
        members.forEach(host -> assertThat(OlderDataEditor.removeReceipts(host.getImage()))
                .as("the stores with flushed trades")
                .isPositive());
        members.forEach(Host::startProcess);
        scenario.runForMillis(5_000);
    }

    final void waitUntilStoresAreDeleted(int groupId) {
        scenario.runUntil(() -> scenario.cluster.getGroupHosts(groupId).stream()
                .allMatch(host -> host.getImage().listStores().isEmpty()));
    }

    /** Makes the coordinators forget the appointments of group 0. */
    final void deleteAppointments() {
        scenario.cluster.getCoordinators().forEach(Host::killProcess);
        Map<String, byte[]> contents =
                new TreeMap<>(scenario.cluster.getMetadata().copyContents());
        assertThat(contents.remove("appointments-0")).isNotNull();
        scenario.cluster.getMetadata().restoreContents(contents);
        scenario.cluster.getCoordinators().forEach(Host::startProcess);
    }

    final void rebuildCoordinators() {
        scenario.cluster.getCoordinators().forEach(Host::killProcess);
        scenario.cluster.getMetadata().restoreContents(Map.of());
        scenario.cluster.getCoordinators().forEach(Host::startProcess);
        scenario.runForMillis(10_000);
    }

    final void runRecovery(RecoverGroup command) {
        scenario.cluster.runCommand(command, AdminResult.Done.class);
        scenario.runForMillis(500);
    }

    /** Returns the reason for which the coordinator refuses {@code command}. */
    final String runRefusedRecovery(RecoverGroup command) {
        return scenario.cluster.runCommand(command, AdminResult.Failed.class).reason();
    }

    final RecoveryPreview fetchPreview(int groupId) {
        return scenario.cluster
                .runCommand(new PreviewRecovery(groupId), AdminResult.Recovery.class)
                .preview();
    }

    /** Returns the token of the write. */
    final String incrementCounter() {
        return scenario.runCommand("SESSION", "NEW", "REQID", "increment-" + requestCount++, "INCR", key)
                .getElement(0)
                .getText();
    }

    final Reply readCounter(String token) {
        return scenario.runCommand("SESSION", token, "GET", key);
    }

    final String readValue(String token) {
        return readCounter(token).getElement(1).getText();
    }

    /** Returns the token from {@code write}, whose changes in shard 0 a forced recovery has lost. */
    final String loseWrite(Supplier<String> write) {
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault lag = stopReplicationTo(survivor);
        String token = write.get();
        recoverFrom(survivor, lag);
        return token;
    }

    /** A router raises these entries in the same way, in a cluster with that many shards. */
    static String evictEntries(String text) {
        SessionToken token = parseToken(text);
        for (int shardId = 2; shardId < 200; shardId++) {
            token = token.raiseEntry(shardId, 1);
        }
        return token.toString();
    }

    final void assertWriteIsLostAndRefused(String token) {
        assertThat(readCounter("NEW").getElement(1).isNull()).isTrue();
        assertThat(readCounter(token))
                .as("the read with the token of a lost write")
                .matches(reply -> reply.hasErrorPrefix("BADTOKEN"));
    }

    /** Sends {@code arguments} as a {@code CALL} on a new connection, and returns the whole reply. */
    final Reply runCall(String handshake, String arguments) {
        RouterConnection connection = new RouterConnection(scenario.router);
        connection.setReplyTimeoutNanos(SimulatedCluster.LIVENESS_TIMEOUT_NANOS);
        connection.sendCommand(List.of(handshake.split(" ", -1)), _ -> {});
        Reply reply = scenario.awaitResult(
                callback -> connection.sendCommand(List.of(("CALL 1 " + arguments).split(" ", -1)), callback));
        participantPushes = connection.listPushes("participants");
        return reply;
    }

    /** Returns the shard IDs and sequences that the router has pushed for the last {@link #runCall}, each push after its call ID. */
    final String formatParticipantPushes() {
        return participantPushes.toString();
    }

    static long getNewEntry(Reply callReply) {
        return Long.parseLong(callReply.getElement(1).getText());
    }

    static SessionToken parseToken(String text) {
        return SessionToken.parseToken(text.getBytes(UTF_8));
    }

    static long getSequence(String token) {
        return parseToken(token).getSequence(0);
    }
}
