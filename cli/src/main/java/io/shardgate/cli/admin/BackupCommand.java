package io.shardgate.cli.admin;

import picocli.CommandLine.Command;

/** The parent of the backup commands, each of which has its own class. */
@Command(
        name = "backup",
        description = "Take, check and restore backups.",
        subcommands = {
            ContinuousBackupCommands.StartCommand.class,
            ContinuousBackupCommands.StopCommand.class,
            ContinuousBackupCommands.BackupStatusCommand.class,
            ContinuousBackupCommands.VerifyArchiveCommand.class,
            BackupInspectCommand.class,
            RestoreArchiveCommand.class
        })
public final class BackupCommand {}
