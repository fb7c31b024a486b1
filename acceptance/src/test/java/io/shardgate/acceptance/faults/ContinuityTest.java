package io.shardgate.acceptance.faults;

import static io.shardgate.acceptance.fixture.RunningCommand.runProgram;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.core.file.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisException;

/** Restarts beside a dead member, with real continuity records. Deleting the records stands for a reboot. */
class ContinuityTest {
    private static final List<String> COORDINATOR_IDS = List.of("coordinator-0", "coordinator-1", "coordinator-2");

    @TempDir
    private Path continuityDirectory;

    @Test
    void twoRestartedMembersResumeUnderLoad() throws IOException {
        try (ClusterFixture cluster = startCluster();
                BackgroundLoad load = BackgroundLoad.startWithoutMoves(cluster)) {
            for (int killedCount : List.of(2, 3)) {
                load.waitForRecovery();
                List<String> killedIds = cluster.listMemberIdsByRole(0).subList(0, killedCount);
                killTogether(cluster, killedIds);

                killedIds.subList(1, killedCount).forEach(cluster::startNode);

                load.waitForAnswers();
                cluster.startNode(killedIds.getFirst());
            }
            load.waitForRecovery();
            String deadId = cluster.getMemberId(0, "primary");
            List<String> nodeIds = cluster.listProcesses().stream()
                    .map(process -> process.get("id").asString())
                    .toList();
            killTogether(cluster, nodeIds);

            nodeIds.stream().filter(nodeId -> !nodeId.equals(deadId)).forEach(cluster::startNode);

            load.waitForAnswers();
            load.stopAndVerify();
        }
    }

    @Test
    void operatorResumesAfterARebootThatDamagesTheStateFiles() throws IOException {
        try (ClusterFixture cluster = startCluster();
                BackgroundLoad load = BackgroundLoad.startWithoutMoves(cluster)) {
            load.waitForRecovery();
            List<String> memberIds = cluster.listMemberIdsByRole(0);
            killTogether(cluster, memberIds);
            runProgram("rm", "-r", continuityDirectory).assertSuccess();
            DataDirectory damagedDirectory = DataDirectory.findDirectory(cluster, memberIds.getLast());
            for (Path file : damagedDirectory.listFiles("live/state/{member,group,lineage}")) {
                DataDirectory.corruptFile(file, length -> length / 2);
            }
            memberIds.subList(1, 3).forEach(cluster::startNode);
            waitForProblem(cluster, "run 'group resume --group 0'");

            cluster.runCommand("group", "resume", "--group", 1).assertFailure("groupId=1 does not exist");
            cluster.runCommand("group", "resume", "--all").assertSuccess();

            load.waitForAnswers();
            load.stopAndVerify();
        }
    }

    /** No coordinator, router or third member knows of the last write, so only the records reveal its loss. */
    @Test
    void twoOldDisksStopTheGroupUntilACurrentOneReturns() {
        try (ClusterFixture cluster = startCluster()) {
            cluster.waitUntilHealthy();
            List<String> memberIds = cluster.listMemberIdsByRole(0);
            List<String> holderIds = memberIds.subList(0, 2);
            List<DataDirectory> directories = holderIds.stream()
                    .map(nodeId -> DataDirectory.findDirectory(cluster, nodeId))
                    .toList();
            killTogether(cluster, COORDINATOR_IDS);
            cluster.killNode(memberIds.getLast());
            holderIds.forEach(cluster::pauseNode);
            directories.forEach(DataDirectory::createBackup);
            holderIds.forEach(cluster::resumeNode);
            assertThat(callUntilAnswered(cluster, client -> client.set("gold", "100")))
                    .isEqualTo("OK");
            cluster.killAllNodes();
            Path restoredPath = directories.getFirst().path();
            runProgram("mv", restoredPath, restoredPath + ".current").assertSuccess();
            directories.forEach(DataDirectory::restoreBackup);

            Stream.concat(COORDINATOR_IDS.stream(), memberIds.stream()).forEach(cluster::startNode);

            holderIds.forEach(nodeId -> waitForProblem(cluster, nodeId + " has started on an old disk"));
            waitForProblem(cluster, memberIds.getLast() + " is not verified");
            cluster.runCommand("group", "resume", "--group", 0).assertFailure("on its current disk", "group recover");
            cluster.killNode(holderIds.getFirst());
            runProgram("mv", restoredPath + ".current", restoredPath + ".backup")
                    .assertSuccess();
            directories.getFirst().restoreBackup();
            cluster.startAllNodes();
            assertThat(callUntilAnswered(cluster, client -> client.get("gold"))).isEqualTo("100");
        }
    }

    @Test
    void nodeDoesNotStartWithoutItsRecordFile() throws IOException {
        try (ClusterFixture cluster = startCluster()) {
            cluster.killNode("storage-0-0");
            List<FileChannel> channels = new ArrayList<>();
            for (Path file : DurableFiles.listDirectory(continuityDirectory)) {
                FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE);
                if (channel.tryLock() == null) {
                    channel.close();
                } else {
                    channels.add(channel);
                }
            }
            assertThat(channels)
                    .as("the records that no running process has locked")
                    .hasSize(1);
            try (FileChannel _ = channels.getFirst()) {
                cluster.runCommand("cluster", "start-node", "storage-0-0")
                        .assertFailure("is in use by another process");
            }

            runProgram("rm", "-r", continuityDirectory).assertSuccess();
            Files.createFile(continuityDirectory);
            cluster.runCommand("cluster", "start-node", "storage-0-0")
                    .assertFailure("--continuity-directory", "is unusable");

            Files.delete(continuityDirectory);
            cluster.startNode("storage-0-0");
            cluster.waitUntilHealthy();
        }
    }

    private static String callUntilAnswered(ClusterFixture cluster, Function<Jedis, String> command) {
        Callable<String> attempt = () -> {
            try (Jedis client = cluster.connectJedis(0)) {
                return command.apply(client);
            }
        };
        return await().atMost(ClusterFixture.WAIT_TIMEOUT)
                .ignoreExceptionsInstanceOf(JedisException.class)
                .until(attempt, _ -> true);
    }

    private ClusterFixture startCluster() {
        return ClusterFixture.startCluster(1, 1, 2, "--continuity-directory", continuityDirectory.toString());
    }

    /** Pauses the processes first, so that none reacts to the exit of another. */
    private static void killTogether(ClusterFixture cluster, List<String> nodeIds) {
        nodeIds.forEach(cluster::pauseNode);
        nodeIds.forEach(cluster::killNode);
    }

    private static void waitForProblem(ClusterFixture cluster, String text) {
        cluster.waitForStatus(
                status -> status.at("/groups/0/problem").asString().contains(text));
    }
}
