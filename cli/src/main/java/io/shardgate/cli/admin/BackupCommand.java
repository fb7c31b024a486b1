package io.shardgate.cli.admin;

import picocli.CommandLine.Command;

/** The parent of the backup commands, each of which has its own class. */
@Command(
        name = "backup",
        description = "Take, check and restore backups.",
        subcommands = {})
public final class BackupCommand {}
