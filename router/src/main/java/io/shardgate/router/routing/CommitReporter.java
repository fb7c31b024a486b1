package io.shardgate.router.routing;

import io.shardgate.core.message.DataMessage.RoutingHints;
import io.shardgate.core.message.SurveyMessage.ObservedCommit;
import io.shardgate.core.message.SurveyMessage.PrimaryAlert;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.LogPosition;
import java.util.List;

/**
 * Tells the coordinator the last commit of a primary whose connection ends. The primary's heartbeats may have missed it, and no log
 * without it may be appointed.
 */
public final class CommitReporter {
    private final MapSubscription subscription;

    public CommitReporter(MapSubscription subscription) {
        this.subscription = subscription;
    }

    public void recordReply(Node node, RoutingHints hints) {
        if (hints.commitIndex() != 0) {
            node.commitTerm = hints.term();
            node.commitIndex = hints.commitIndex();
            node.commitStreamId = subscription.getStreamId();
        }
    }

    public void handleDisconnect(Node node) {
        GroupRoute route = node.group.route;
        if (node.commitTerm == route.term() && node.role == Role.PRIMARY) {
            LogPosition position = new LogPosition(node.commitTerm, node.commitIndex);
            ObservedCommit commit =
                    new ObservedCommit(route.groupIdentity(), route.primary().nodeId(), position);
            subscription.recordLastCommit(route.groupId(), commit);
            // A commit from before the coordinator's election may belong to a history that a restore has undone.
            if (node.commitStreamId == subscription.getStreamId()) {
                subscription.sendToCoordinator(new PrimaryAlert(List.of(), commit));
            }
        }
        node.commitTerm = 0;
    }
}
