package io.shardgate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminCommand.CancelDrain;
import io.shardgate.core.admin.AdminCommand.DrainGroup;
import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.core.admin.AdminCommand.RemoveGroup;
import io.shardgate.core.admin.AdminCommand.ReplaceNode;
import io.shardgate.core.admin.AdminCommand.SetBalancer;
import io.shardgate.core.admin.AdminCommand.SetLag;
import io.shardgate.core.admin.AdminCommand.SwitchPrimary;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.AdminResult.Done;
import io.shardgate.core.admin.AdminResult.Failed;
import io.shardgate.core.admin.AdminResult.Pending;
import io.shardgate.core.message.AdminMessage.AdminReply;
import io.shardgate.core.message.AdminMessage.AdminRequest;
import io.shardgate.core.message.ControlMessage.InjectLag;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test repeats a request after another command, on the same coordinator and on its successor. */
class ConcurrentCommandTest {
    private final FakeCluster cluster = FakeCluster.createRunning(2, 16);
    private long lastRequestId = 1_000_000;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void canceledDrainFailsAndStaysCanceled(boolean hasFailover) {
        AdminRequest drain = startRequest(new DrainGroup(0));
        assertDone(cluster.executeCommand(new CancelDrain(0)), "can receive shards");

        assertFailed(repeatRequest(drain, hasFailover), "was canceled");
        cluster.advanceCompletingMoves(10_000);
        assertThat(cluster.getGroup(0).isDraining()).isFalse();
        assertThat(cluster.getGroup(0).shardCount()).isEqualTo(6);

        assertThat(cluster.executeCommand(new DrainGroup(0))).isInstanceOf(Pending.class);
        assertThat(cluster.getGroup(0).isDraining()).isTrue();
    }

    @Test
    void cancellationEndsDrainThatAwaitsHeartbeats() {
        cluster.store.reelectCoordinator();
        AdminRequest drain = startRequest(new DrainGroup(0));
        cluster.executeCommand(new CancelDrain(0));

        assertFailed(cluster.executeCommand(drain), "was canceled");
        assertThat(cluster.getStatus().moves()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatedCancellationKeepsLaterDrain(boolean hasFailover) {
        AdminRequest cancellation = startRequest(new CancelDrain(0));
        startRequest(new DrainGroup(0));

        assertDone(repeatRequest(cancellation, hasFailover), "can receive shards");
        assertThat(cluster.getGroup(0).isDraining()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void drainSucceedsAfterRemovalOfItsGroup(boolean hasFailover) {
        AdminRequest drain = startRequest(new DrainGroup(1));
        cluster.advanceCompletingMoves(10_000);
        assertDone(cluster.executeCommand(new RemoveGroup(1)), "is removed");

        assertDone(repeatRequest(drain, hasFailover), "has no shards");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failedRemovalHasNoLaterEffect(boolean hasFailover) {
        AdminRequest removal = startRequest(new RemoveGroup(1));
        startRequest(new DrainGroup(1));
        cluster.advanceCompletingMoves(10_000);

        assertFailed(repeatRequest(removal, hasFailover), "drain it first");
        assertThat(cluster.getStatus().groups()).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacementSucceedsAfterSwitchover(boolean hasFailover) {
        AdminRequest replacement = startSlowReplacement();
        assertDone(cluster.executeCommand(new SwitchPrimary(0, "b0")), "b0 is the primary");
        cluster.getNode("d0").canCatchUp = true;

        assertDone(repeatRequest(replacement, hasFailover), "d0 has replaced c0");
        assertDone(cluster.executeCommand(replacement.command()), "d0 has replaced c0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacementFailsAfterReturnOfFormerMember(boolean hasFailover) {
        AdminRequest replacement = startSlowReplacement();
        cluster.restartNode("c0");
        assertDone(cluster.executeCommand(new ReplaceNode("d0", "c0", false)), "c0 has replaced d0");
        cluster.wipeNode("d0");
        cluster.advanceTime(500);

        assertFailed(repeatRequest(replacement, hasFailover), "d0 is no longer a member");
        assertThat(cluster.getGroup(0).memberIds()).containsExactly("a0", "b0", "c0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacementSucceedsAfterReplacementOfAnotherMember(boolean hasFailover) {
        AdminRequest replacement = startSlowReplacement();
        cluster.getNode("d0").canCatchUp = true;
        cluster.startBlank("e0", "e0:1");
        assertDone(cluster.executeCommand(new ReplaceNode("b0", "e0", false)), "e0 has replaced b0");

        assertDone(repeatRequest(replacement, hasFailover), "d0 has replaced c0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void switchoverKeepsLaterSwitchover(boolean hasFailover) {
        for (String nodeId : List.of("b0", "")) {
            AdminRequest switchover = startRequest(new SwitchPrimary(0, nodeId));
            cluster.advanceTime(1_000);
            assertDone(cluster.executeCommand(new SwitchPrimary(0, "a0")), "a0 is the primary");
            long expectedTerm = cluster.getGroup(0).term();

            assertFailed(repeatRequest(switchover, hasFailover), "a0 is the primary");
            assertThat(cluster.getGroup(0).term()).isEqualTo(expectedTerm);
        }
    }

    @Test
    void nextCoordinatorCompletesInterruptedSwitchover() {
        cluster.getNode("a0").isCutOff = true;
        AdminRequest switchover = startRequest(new SwitchPrimary(0, "c0"));
        cluster.getNode("a0").isCutOff = false;

        assertDone(repeatRequest(switchover, true), "c0 is the primary of group 0 in term 2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoverySucceedsAfterSwitchover(boolean hasFailover) {
        wipeTwoMembers();
        AdminRequest recovery = startRecovery();
        cluster.advanceTime(5_000);
        assertDone(cluster.executeCommand(new SwitchPrimary(0, "a0")), "a0 is the primary");

        assertDone(repeatRequest(recovery, hasFailover), "a0 is the primary");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laterRecoverySupersedesWaitingOne(boolean hasFailover) {
        wipeTwoMembers();
        cluster.getNode("c0").ignoresFences = true;
        AdminRequest first = startRecovery();
        AdminRequest second = startRecovery();
        assertThat(cluster.executeCommand(second)).isInstanceOf(Pending.class);

        assertFailed(repeatRequest(first, hasFailover), "a later 'group recover'");
        cluster.getNode("c0").ignoresFences = false;
        assertDone(cluster.executeCommand(second), "c0 is the primary");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatedSettingKeepsLaterSetting(boolean hasFailover) {
        AdminRequest enabling = startRequest(new SetBalancer(true));
        AdminRequest lag = startRequest(new SetLag("b0", 5, 0, 0));
        assertDone(cluster.executeCommand(lag), "b0 has an apply delay");
        cluster.executeCommand(new SetBalancer(false));
        cluster.executeCommand(new SetLag("b0", 0, 0, 0));

        repeatRequest(enabling, hasFailover);
        repeatRequest(lag, hasFailover);

        assertThat(cluster.getStatus().balancer().isEnabled()).isFalse();
        assertThat(cluster.listMessages(InjectLag.class).getLast().applyDelayNanos())
                .isZero();
    }

    @Test
    void storedResultsAreBounded() {
        AdminRequest drain = startRequest(new DrainGroup(0));
        for (int index = 0; index < 1_000; index++) {
            assertFailed(cluster.executeCommand(new SwitchPrimary(0, "x".repeat(10_000))), "is not a member");
        }
        cluster.executeCommand(new CancelDrain(0));

        assertFailed(repeatRequest(drain, true), "was canceled");
        assertThat(cluster.store.contents.values()).hasSizeLessThan(300).allMatch(value -> value.length < 1_000);
    }

    @Test
    void repeatedSettingKeepsLaterSettingAfterManyCommands() {
        AdminRequest enabling = startRequest(new SetBalancer(true));
        for (int index = 0; index < 300; index++) {
            cluster.executeCommand(new SetBalancer(false));
        }

        assertFailed(repeatRequest(enabling, false), "too many later commands");
        assertFailed(repeatRequest(enabling, true), "too many later commands");

        assertThat(cluster.getStatus().balancer().isEnabled())
                .as("the balancer after the repetition")
                .isFalse();
    }

    /** The first attempt only starts the survey. */
    private AdminRequest startRecovery() {
        return sendAttempt(startRequest(new RecoverGroup(0)));
    }

    private void wipeTwoMembers() {
        cluster.wipeNode("a0");
        cluster.wipeNode("b0");
        cluster.advanceTime(2_000);
    }

    private AdminRequest startSlowReplacement() {
        cluster.killNode("c0");
        cluster.startBlank("d0", "d0:1").canCatchUp = false;
        cluster.advanceTime(500);
        AdminRequest request = startRequest(new ReplaceNode("c0", "d0", false));
        cluster.advanceTime(1_000);
        assertThat(cluster.getGroup(0).memberIds()).contains("d0");
        return request;
    }

    private AdminRequest startRequest(AdminCommand command) {
        AdminRequest request = new AdminRequest(++lastRequestId, command, AdminRequest.UNKNOWN_SEQUENCE);
        RecordingPeer client = new RecordingPeer();
        cluster.coordinator.handleMessage(client, request);
        cluster.advanceTime(10);
        return sendAttempt(request.withFirstSequence(((AdminReply) client.messages.getFirst()).firstSequence()));
    }

    /** Sends one attempt, and disconnects, so that the coordinator executes the command only once. */
    private AdminRequest sendAttempt(AdminRequest request) {
        RecordingPeer client = new RecordingPeer();
        cluster.coordinator.handleMessage(client, request);
        cluster.coordinator.handleDisconnect(client);
        cluster.advanceTime(300);
        return request;
    }

    private AdminResult repeatRequest(AdminRequest request, boolean hasFailover) {
        if (hasFailover) {
            cluster.store.reelectCoordinator();
        }
        return cluster.executeCommand(request);
    }

    private static void assertDone(AdminResult result, String expectedText) {
        assertThat(result)
                .isInstanceOfSatisfying(
                        Done.class, done -> assertThat(done.summary()).contains(expectedText));
    }

    private static void assertFailed(AdminResult result, String expectedText) {
        assertThat(result)
                .isInstanceOfSatisfying(
                        Failed.class, failed -> assertThat(failed.reason()).contains(expectedText));
    }
}
