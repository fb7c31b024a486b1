package io.shardgate.cli.session;

import io.shardgate.cli.text.CliException;
import io.shardgate.cli.text.ProgressLine;
import io.shardgate.cli.text.Units;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.core.admin.MoveStatus;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.codec.Tag;
import io.shardgate.core.message.AdminMessage;
import io.shardgate.transport.AdminClient;
import io.shardgate.transport.CoordinatorDirectory;
import io.shardgate.transport.Deadline;
import io.shardgate.transport.ElectedCoordinatorClient;
import io.shardgate.transport.HandshakeException;
import io.shardgate.transport.security.SecuritySettings;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Executes commands on the elected coordinator, and repeats them across a coordinator failover. Not thread-safe. */
public final class AdminSession implements AutoCloseable {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration FIRST_CONTACT_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration RECONNECT_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration PENDING_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration NO_TIMEOUT = Duration.ofDays(365);

    private final ElectedCoordinatorClient client;
    private final @Nullable Duration timeout;
    private final ProgressLine progress;

    private boolean hasContactedCoordinator;

    /** {@code timeout} replaces the default limits on waiting for an elected coordinator and for a pending command. */
    public AdminSession(
            CoordinatorDirectory coordinators,
            SecuritySettings security,
            @Nullable Duration timeout,
            ProgressLine progress) {

        this.client = new ElectedCoordinatorClient(
                new AdminClient(security, coordinators), coordinators::getAddresses, CALL_TIMEOUT);
        this.timeout = timeout;
        this.progress = progress;
    }

    public <R extends AdminResult> R executeCommand(AdminCommand command, Class<R> resultType) {
        return executeCommand(command, resultType, () -> {});
    }

    /** {@code pendingCheck} runs after each reply that the command is pending, and may throw to end the wait. */
    public <R extends AdminResult> R executeCommand(AdminCommand command, Class<R> resultType, Runnable pendingCheck) {
        var request = ElectedCoordinatorClient.createRequest(command);
        boolean copiesData = command instanceof AdminCommand.DrainGroup
                || command instanceof AdminCommand.RebalanceGroups
                || command instanceof AdminCommand.ResolveShard
                || command instanceof AdminCommand.ReplaceNode
                || command instanceof AdminCommand.RestoreArchive
                || command instanceof AdminCommand.RecoverGroup;
        Duration pendingTimeout = Objects.requireNonNullElse(timeout, copiesData ? NO_TIMEOUT : PENDING_TIMEOUT);
        Deadline deadline = new Deadline(pendingTimeout);
        AdminResult result = callElectedCoordinator(request);
        while (result instanceof AdminResult.Pending(String reason)) {
            pendingCheck.run();
            if (deadline.hasExpired()) {
                throw new CliException("timed out after %s, and the command may still take effect: %s"
                        .formatted(Units.formatDuration(pendingTimeout), reason));
            }
            progress.showText("Waiting: " + reason);
            result = callElectedCoordinator(request);
        }
        progress.eraseLine();
        if (result instanceof AdminResult.Failed(String reason)) {
            throw new CliException(reason);
        }
        return resultType.cast(result);
    }

    /** Returns the limit on waiting for work that takes time in proportion to the data. */
    public Duration getWaitTimeout() {
        return Objects.requireNonNullElse(timeout, NO_TIMEOUT);
    }

    public ClusterStatus getStatus() {
        return executeCommand(new AdminCommand.GetStatus(), AdminResult.Status.class)
                .status();
    }

    public MoveStatus startMove(AdminCommand.MoveShard command) {
        return executeCommand(command, AdminResult.Move.class).move();
    }

    /** Returns the state in which the move ended. {@code listener} receives the earlier states. */
    public MoveStatus waitForMove(MoveStatus startedMove, Consumer<MoveStatus> listener) {
        Deadline deadline = new Deadline(getWaitTimeout());
        MoveStatus move = startedMove;
        while (!move.hasEnded()) {
            if (deadline.hasExpired()) {
                throw new CliException("timed out, and the move continues. " + MoveReport.formatProgress(move));
            }
            listener.accept(move);
            progress.showText(MoveReport.formatProgress(move));
            move = executeCommand(new AdminCommand.AwaitMove(move.moveId()), AdminResult.Move.class)
                    .move();
        }
        return move;
    }

    @Override
    public void close() {
        progress.eraseLine();
        client.close();
    }

    private AdminResult callElectedCoordinator(AdminMessage.AdminRequest request) {
        Duration contactTimeout = Objects.requireNonNullElse(
                timeout, hasContactedCoordinator ? RECONNECT_TIMEOUT : FIRST_CONTACT_TIMEOUT);
        Deadline deadline = new Deadline(contactTimeout);
        IOException failure;
        boolean hasOutdatedCoordinator = false;
        do {
            try {
                AdminResult result = client.sendRequest(request);
                hasContactedCoordinator = true;
                return result;
            } catch (HandshakeException refusal) {
                throw new CliException("the connection was refused: " + refusal.getMessage()
                        + ". Check --admin-secret-file or " + SecuritySettings.ADMIN_SECRET_VARIABLE
                        + ", and --tls-ca");
            } catch (IOException e) {
                failure = e;
            }
            // An election may have ended just after the command failed, so the command must fail between two such
            // answers.
            boolean hadOutdatedCoordinator = hasOutdatedCoordinator;
            hasOutdatedCoordinator = mayCoordinatorLackCommand(request.command());
            if (hadOutdatedCoordinator && hasOutdatedCoordinator) {
                throw new CliException(
                        "the upgrade is unfinished: the elected coordinator answers 'status', but not this command."
                                + " Restart every process with this release, and run 'shardgate cluster upgrade'");
            }
            progress.showText("Waiting for an elected coordinator");
        } while (hasOutdatedCoordinator || deadline.waitForRetry());
        throw new CliException("no elected coordinator answered within %s: %s"
                .formatted(Units.formatDuration(contactTimeout), failure.getMessage()));
    }

    /** A coordinator of an earlier release drops a command that it does not know, but answers a request for the status. */
    private boolean mayCoordinatorLackCommand(AdminCommand unansweredCommand) {
        int requiredLevel =
                unansweredCommand.getClass().getAnnotation(Tag.class).level();
        try {
            return requiredLevel > FormatLevels.MIN_RUNNING
                    && client.sendRequest(ElectedCoordinatorClient.createRequest(new AdminCommand.GetStatus()))
                            instanceof AdminResult.Status(ClusterStatus status)
                    && status.formatLevel() < requiredLevel;
        } catch (IOException _) {
            // No coordinator is elected, which the caller reports.
            return false;
        }
    }
}
