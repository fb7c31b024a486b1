package io.shardgate.coordinator.state;

import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.topology.Membership;
import java.util.ArrayList;
import java.util.List;

/** The links between the members of a group, each of which sends a report to both others once a second. */
public final class MemberLinks {
    private static final long MAX_SILENCE_MILLIS = 5_000;

    private MemberLinks() {}

    /** Returns whether each of {@code members} has heard each other one at or after {@code startMillis}. */
    public static boolean areConnectedSince(List<Node> members, long startMillis) {
        return members.stream()
                .allMatch(receiver -> members.stream()
                        .allMatch(sender ->
                                receiver.getLastHeartbeatMillis() - getSilenceMillis(receiver, sender) >= startMillis));
    }

    /** Describes each of {@code members} that does not hear another, although both have kept sending heartbeats. */
    public static List<String> listProblems(List<Node> members) {
        List<Node> steadyMembers = members.stream()
                .filter(node -> node.hasBeenActiveFor(MAX_SILENCE_MILLIS))
                .toList();
        List<String> problems = new ArrayList<>();
        for (Node receiver : steadyMembers) {
            for (Node sender : steadyMembers) {
                if (getSilenceMillis(receiver, sender) >= MAX_SILENCE_MILLIS) {
                    problems.add(sender.getId() + " cannot connect to " + receiver.getId());
                }
            }
        }
        return problems;
    }

    /** Returns 0 for a {@code receiver} of release 0.3.0. */
    private static long getSilenceMillis(Node receiver, Node sender) {
        Heartbeat heartbeat = receiver.getHeartbeat();
        Membership membership = heartbeat.membership();
        int position = membership == null ? Membership.NO_POSITION : membership.findPosition(sender.getId());
        return position == Membership.NO_POSITION
                        || position >= heartbeat.peerSilenceMillis().size()
                ? 0
                : heartbeat.peerSilenceMillis().get(position);
    }
}
