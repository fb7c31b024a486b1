package io.shardgate.core.topology;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The node IDs of the members of a storage process. The first member has the ID of the process, and member i has {@code ID/i}. */
public final class MemberIds {
    private static final Pattern FURTHER_MEMBER_ID = Pattern.compile("(.+)/[1-9][0-9]?");

    private MemberIds() {}

    public static String formatNodeId(String processId, int memberIndex) {
        return memberIndex == 0 ? processId : processId + "/" + memberIndex;
    }

    public static List<String> listNodeIds(String processId, int memberCount) {
        return IntStream.range(0, memberCount)
                .mapToObj(index -> formatNodeId(processId, index))
                .toList();
    }

    /** Judges by the node IDs and the addresses alone, so the result is only a hint. */
    public static boolean mayShareProcess(Member first, Member second) {
        return guessProcessId(first.nodeId()).equals(guessProcessId(second.nodeId()))
                && first.address()
                        .startsWith(
                                second.address().substring(0, second.address().lastIndexOf(':') + 1));
    }

    /** Inverts {@link #formatNodeId}. The ID of a process may have the same form, so a {@link ProcessDescription} takes precedence. */
    public static String guessProcessId(String nodeId) {
        Matcher matcher = FURTHER_MEMBER_ID.matcher(nodeId);
        return matcher.matches() ? matcher.group(1) : nodeId;
    }
}
