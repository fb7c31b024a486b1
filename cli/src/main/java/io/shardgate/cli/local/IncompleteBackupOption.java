package io.shardgate.cli.local;

import io.shardgate.server.restore.DirectoryRestore;
import picocli.CommandLine.Option;

/** The option with which a restore accepts a backup that may lack acknowledged writes. */
public final class IncompleteBackupOption {
    @Option(
            names = DirectoryRestore.ALLOW_INCOMPLETE_OPTION,
            description = "Restore an incomplete backup. A group that may lack writes then waits for 'group recover'.")
    private boolean isAllowed;

    public boolean isAllowed() {
        return isAllowed;
    }
}
