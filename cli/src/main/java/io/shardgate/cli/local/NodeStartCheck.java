package io.shardgate.cli.local;

import io.shardgate.cli.process.Role;
import io.shardgate.cli.session.AdminSession;
import io.shardgate.cli.text.CliException;
import io.shardgate.cli.text.ProgressLine;
import io.shardgate.core.admin.ClusterStatus.NodeStatus;
import io.shardgate.transport.Deadline;
import java.time.Duration;
import java.util.Optional;

/** Follows a started process until the cluster has answered it, because that answer can still end the process. */
public final class NodeStartCheck {
    /** No answer comes while the coordinators are down, and a node must be able to start then. */
    private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration STATUS_TIMEOUT = Duration.ofMillis(200);

    private NodeStartCheck() {}

    /** Throws if the process exits. Returns the coordinator's reason if the process runs but may not join its group. */
    public static Optional<String> awaitAdmission(LocalCluster cluster, LocalNode node) {
        long startNanos = System.nanoTime();
        Deadline deadline = new Deadline(ANSWER_TIMEOUT);
        ClusterReadiness readiness =
                new ClusterReadiness(cluster, cluster.getDirectory().readConfiguration(), ANSWER_TIMEOUT);
        try (AdminSession session = cluster.openAdminSession(null, null, STATUS_TIMEOUT, ProgressLine.TERMINAL)) {
            while (readiness.findHttpProblem(node, "/ready").isPresent() && deadline.waitForRetry()) {
                cluster.checkStartedProcesses();
                Optional<NodeStatus> status =
                        node.role() == Role.STORAGE ? findReportedNode(session, node, startNanos) : Optional.empty();
                if (status.isPresent()) {
                    return status.map(NodeStatus::problem).filter(problem -> !problem.isEmpty());
                }
            }
            return Optional.empty();
        } finally {
            cluster.checkStartedProcesses();
        }
    }

    /** Ignores a heartbeat from before {@code startNanos}, which may be that of the former process. */
    private static Optional<NodeStatus> findReportedNode(AdminSession session, LocalNode node, long startNanos) {
        long elapsedMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
        try {
            return session.getStatus().nodes().stream()
                    .filter(status -> status.nodeId().equals(node.id())
                            && status.isRunning()
                            && status.silenceMillis() < elapsedMillis)
                    .findFirst();
        } catch (CliException noElectedCoordinator) {
            return Optional.empty();
        }
    }
}
