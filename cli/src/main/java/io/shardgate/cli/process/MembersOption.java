package io.shardgate.cli.process;

import io.shardgate.cli.text.CliException;
import io.shardgate.server.StorageProcessSettings;
import picocli.CommandLine.Option;

/** The number of members in a storage process. */
public final class MembersOption {
    public static final String NAME = "--members";

    @Option(
            names = NAME,
            paramLabel = "N",
            description = "Members in this process, each with its own event loop, log and group. Default: 1.")
    private int memberCount = 1;

    public int getMemberCount() {
        return checkMemberCount(memberCount);
    }

    public static int checkMemberCount(int memberCount) {
        try {
            StorageProcessSettings.checkMemberCount(memberCount);
        } catch (IllegalArgumentException exception) {
            throw new CliException(String.valueOf(exception.getMessage()), exception);
        }
        return memberCount;
    }
}
