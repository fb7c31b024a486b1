package io.shardgate.coordinator.admin;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A running coordinator. Its name in the election tells the others its address and its newest format level. */
public record ElectionCandidate(String nodeId, int maxFormatLevel, String address) {
    private static final Pattern NAME_PATTERN = Pattern.compile("(.*) maxFormatLevel=([0-9]{1,9}) address=(\\S*)");

    /** In format 1, the name was only the node ID. */
    public static ElectionCandidate parseName(String name) {
        Matcher matcher = NAME_PATTERN.matcher(name);
        return matcher.matches()
                ? new ElectionCandidate(matcher.group(1), Integer.parseInt(matcher.group(2)), matcher.group(3))
                : new ElectionCandidate(name, 1, "");
    }

    public String formatName() {
        return nodeId + " maxFormatLevel=" + maxFormatLevel + " address=" + address;
    }
}
