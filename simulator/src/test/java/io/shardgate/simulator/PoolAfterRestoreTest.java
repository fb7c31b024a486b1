package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.PoolSpecification;
import io.shardgate.core.message.ControlMessage.PoolNotice;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.PoolSettings;
import io.shardgate.simulator.runtime.Durations;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A pool that a restore has undone and that is added again shares no sequence with its predecessor. */
class PoolAfterRestoreTest extends BackupFixture {
    private static final String POOL_KEY = "{@eu:player}:gold";
    private static final int POOL_SHARD_ID = 3;

    PoolAfterRestoreTest() {
        super(ClusterSettings.createDefault(2, 1, 3)
                .withPools(new PoolSettings(List.of(new PoolSpecification("us", 1, "")), List.of())));
    }

    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void recreatedPoolRefusesLostTokensAndReusesNoKeyVersion(boolean isDeclared, boolean isMetadataLost) {
        addPool();
        String lostToken = writeValue("lost");
        String lostVersion = fetchReply("KEYVERSION", POOL_KEY).toString();
        router.killProcess();
        stopServers();
        copyFilesBack(backup);
        if (isDeclared) {
            declareRestore();
        }
        router.startProcess();
        startServers();
        if (isMetadataLost) {
            stopServers();
            cluster.getMetadata().restoreContents(Map.of());
            startServers();
        }

        addPool();
        String token = writeValue("new");

        assertThat(fetchReply("KEYVERSION", POOL_KEY).toString()).isNotEqualTo(lostVersion);
        assertTokenReplies(token, lostToken);
        stopServers();
        startServers();
        assertTokenReplies(token, lostToken);
        cluster.runCommand(new AdminCommand.MoveShard(POOL_SHARD_ID, 0), AdminResult.Move.class);
        cluster.waitUntilHealthy();
        assertTokenReplies(token, lostToken);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void poolThatOnlyTheMetadataOfABackupHasAcceptedReusesNoKeyVersion(boolean isDeclared) {
        boolean[] isAccepted = {false};
        cluster.getNetwork()
                .addObserver(envelope -> isAccepted[0] = isAccepted[0]
                        || (envelope.message() instanceof PoolNotice notice
                                && notice.pools().pools().size() == 2));
        cluster.getAdmin()
                .sendCommand(
                        new AdminCommand.AddPool(new PoolSpecification("eu", 1, "")), 5 * Durations.SECOND, _ -> {});
        assertThat(context.scheduler().runUntil(() -> isAccepted[0], 10 * Durations.SECOND))
                .isTrue();
        Backup acceptedBackup = takeBackup();
        startServers();
        runForSeconds(6);
        String lostToken = writeValue("lost");
        String lostVersion = fetchReply("KEYVERSION", POOL_KEY).toString();
        stopServers();
        copyFilesBack(acceptedBackup);
        if (isDeclared) {
            declareRestore();
        }
        startServers();
        runForSeconds(6);

        String token = writeValue("new");

        assertThat(fetchReply("KEYVERSION", POOL_KEY).toString()).isNotEqualTo(lostVersion);
        assertTokenReplies(token, lostToken);
    }

    private void assertTokenReplies(String token, String lostToken) {
        assertThat(fetchReply("SESSION", token, "GET", POOL_KEY).getElement(1).getText())
                .isEqualTo("new");
        assertThat(fetchReply("SESSION", lostToken, "GET", POOL_KEY).toString()).contains("BADTOKEN");
    }

    private void addPool() {
        cluster.runCommand(new AdminCommand.AddPool(new PoolSpecification("eu", 1, "")), AdminResult.Done.class);
        runForSeconds(2);
    }

    /** Returns the token of the write. */
    private String writeValue(String value) {
        return fetchReply("SESSION", "NEW", "REQID", value, "SET", POOL_KEY, value)
                .getElement(0)
                .getText();
    }
}
