package io.shardgate.cli.admin;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.server.StatusJson;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "status", description = "Show groups, roles, shards, moves and lag.")
public final class StatusCommand implements Runnable {
    @Mixin
    private AdminOptions admin;

    @Override
    public void run() {
        ClusterStatus status = admin.executeCommand(new AdminCommand.GetStatus(), AdminResult.Status.class)
                .status();
        admin.printResult(() -> StatusJson.toJson(status), () -> StatusReport.formatStatus(status));
    }
}
