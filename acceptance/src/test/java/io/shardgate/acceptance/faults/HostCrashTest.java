package io.shardgate.acceptance.faults;

import static io.shardgate.acceptance.fixture.RunningCommand.runProgram;

import io.shardgate.acceptance.fixture.ClusterFixture;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class HostCrashTest {
    @Test
    void rebuildEndsAfterTheOtherFollowerFailsTogetherWithTheElectedCoordinator() throws IOException {
        try (ClusterFixture cluster = ClusterFixture.startCluster(1, 1, 2);
                BackgroundLoad load = BackgroundLoad.startWithoutMoves(cluster)) {
            load.waitForRecovery();
            List<String> memberIds = cluster.listMemberIdsByRole(0);
            String primaryId = memberIds.get(0);
            String rebuiltId = memberIds.get(2);
            cluster.runCommand("fault", "link", "--between", primaryId, "--and", rebuiltId, "--drop")
                    .assertSuccess();
            cluster.killNode(rebuiltId);
            cluster.deleteNodeData(rebuiltId);
            cluster.startNode(rebuiltId);
            JsonNode status = cluster.waitForStatus(
                    current -> current.at("/groups/0").toString().contains(rebuiltId + " is blank"));

            runProgram(
                            "kill",
                            "-KILL",
                            cluster.getPid(status.get("coordinator").asString()),
                            cluster.getPid(memberIds.get(1)))
                    .assertSuccess();
            cluster.runCommand("fault", "link", "--between", primaryId, "--and", rebuiltId)
                    .assertSuccess();

            cluster.waitForStatus(current -> current.get("ready").asBoolean());
            load.waitForAnswers();
            load.stopAndVerify();
        }
    }
}
