package io.shardgate.simulator;

import static io.shardgate.simulator.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.MoveShard;
import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.core.admin.AdminCommand.SwitchPrimary;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.MoveMessage.ImportStatus;
import io.shardgate.core.message.RepairMessage.StoreRequest;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.RouterHost;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two groups are recovered at once from old disks. Only the log of group 2 has their later writes. */
class FormerOwnerLogTest extends RecoveryFixture {

    FormerOwnerLogTest() {
        super(3, 3);
    }

    /** After 100 ms, the first writes are only in the logs of the old disks. */
    @ParameterizedTest
    @ValueSource(longs = {100, 13_000})
    void oneLogContinuesTheCopiesOfTwoRecoveries(long copyDelayMillis) {
        String secondKey = scenario.players.getShardPlayers(1).getFirst().getProfileKey() + ":second";
        List<String> keys = List.of(key, secondKey);
        scenario.runForMillis(1_000);
        keys.forEach(each -> scenario.runCommand("SET", each, "100"));
        scenario.runForMillis(copyDelayMillis);
        Map<StorageHost, DiskImage> oldImages = new HashMap<>();
        for (StorageHost host : List.of(scenario.getAsyncFollower(0), scenario.getAsyncFollower(1))) {
            oldImages.put(host, host.getImage().createCopy());
        }
        for (int shardId = 0; shardId < 2; shardId++) {
            scenario.completeMove(shardId, 2);
            scenario.runCommand("SET", keys.get(shardId), "200");
            scenario.completeMove(shardId, shardId);
        }
        scenario.runForMillis(5_000);
        scenario.cluster.listStorageHosts().stream()
                .filter(host -> host.getGroupId() != 2)
                .forEach(host -> host.replaceImage(oldImages.getOrDefault(host, new DiskImage())));
        scenario.cluster.listStorageHosts().forEach(Host::startProcess);
        scenario.runForMillis(5_000);
        delayEachFetch();

        scenario.cluster.getAdmin().sendCommand(new RecoverGroup(0), 60 * SECOND, _ -> {});
        runRecovery(new RecoverGroup(1));
        scenario.checkRecovery();

        assertThat(scenario.runCommand("MGET", key, secondKey)).hasToString("[200, 200]");
    }

    @Test
    void logContinuesTheCopyOfAnEarlierTermAfterARebuildOfTheCoordinators() {
        String token = recoverFromOldDisk(this::rebuildCoordinators, () -> {});

        assertThat(scenario.runCommand("GET", key))
                .as("the write in the former owner's log")
                .hasToString("200");
        assertThat(readValue(token)).isEqualTo("200");
    }

    /** Only a unique sequence shows that the second write was executed on the rows of the first. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void logContinuesACopyWhoseOwnLogIsUncertain(boolean isAllMetadataLost) {
        String token =
                recoverFromOldDisk(() -> {}, isAllMetadataLost ? this::rebuildCoordinators : this::deleteAppointments);

        assertThat(scenario.runCommand("GET", key)).hasToString("200");
        assertThat(readCounter(token).toString()).contains(", 200]");
    }

    /** The old disk is that of a primary that failed during the move, and its last write never committed. */
    @Test
    void logContinuesNoWriteThatALaterTermReplaced() {
        String replacedKey = key + ":replaced";
        StorageHost holder = scenario.getPrimary(0);
        Fault importDelay = scenario.network.dropMessages(Scenario.hasType(ImportStatus.class)
                .and(envelope -> ((ImportStatus) envelope.message()).committedSequence() >= 0));
        scenario.cluster.getAdmin().sendCommand(new MoveShard(0, 2), SECOND, _ -> {});
        scenario.runForMillis(1_000);
        scenario.runCommand("SET", key, "100");
        Fault partition = scenario.network.dropMessages(
                envelope -> envelope.sender().equals(holder) && envelope.receiver() instanceof StorageHost);
        RouterHost lostRouter = scenario.cluster.getRouters().getLast();
        RouterConnection.sendSingleCommand(lostRouter, List.of("SET", replacedKey, "1"), _ -> {});
        scenario.runForMillis(100);
        DiskImage oldImage = holder.getImage().createCopy();
        List.of(holder, lostRouter).forEach(Host::killProcess);
        partition.endFault();
        scenario.awaitFailover(holder);
        importDelay.endFault();
        holder.startProcess();
        scenario.runUntil(() -> holder.getStatus().isVerified());
        lostRouter.startProcess();
        scenario.cluster.waitUntilHealthy();
        assertThat(scenario.cluster.fetchStatus().shards().getFirst().groupId()).isEqualTo(2);
        scenario.runCommand("INCRBY", key, "100");
        scenario.completeMove(0, 0);
        scenario.runForMillis(5_000);
        List<StorageHost> members = scenario.cluster.getGroupHosts(0);
        members.forEach(host -> host.replaceImage(host.equals(holder) ? oldImage : new DiskImage()));
        deleteAppointments();
        members.forEach(Host::startProcess);
        scenario.runForMillis(5_000);

        runRecovery(new RecoverGroup(0));

        assertThat(scenario.runCommand("GET", key)).hasToString("200");
        assertThat(scenario.runCommand("GET", replacedKey).isNull()).isTrue();
    }

    /** Only the old disk's log has the first write, and only the former owner's log the second, whose token is returned. */
    private String recoverFromOldDisk(Runnable faultBeforeDiskLoss, Runnable faultAfterDiskLoss) {
        StorageHost holder = scenario.getAsyncFollower(0);
        scenario.runForMillis(1_000);
        scenario.runCommand("SET", key, "100");
        scenario.runForMillis(100);
        DiskImage oldImage = holder.getImage().createCopy();
        scenario.completeMove(0, 2);
        String token = scenario.runCommand("SESSION", "NEW", "REQID", "second", "SET", key, "200")
                .getElement(0)
                .getText();
        scenario.completeMove(0, 0);
        scenario.runForMillis(5_000);
        scenario.cluster.runCommand(new SwitchPrimary(0, ""), AdminResult.Done.class);
        faultBeforeDiskLoss.run();
        List<StorageHost> members = scenario.cluster.getGroupHosts(0);
        members.forEach(host -> host.replaceImage(host.equals(holder) ? oldImage : new DiskImage()));
        faultAfterDiskLoss.run();
        members.forEach(Host::startProcess);
        scenario.runForMillis(5_000);
        runRecovery(new RecoverGroup(0));
        return token;
    }

    private void delayEachFetch() {
        Map<Long, Integer> sendCountsByRequestId = new HashMap<>();
        scenario.network.dropMessages(envelope -> envelope.message() instanceof StoreRequest request
                && sendCountsByRequestId.merge(request.requestId(), 1, Integer::sum) <= 2);
    }
}
