package io.shardgate.cli.admin;

import io.shardgate.cli.local.AddGroupCommand;
import io.shardgate.cli.text.CliException;
import io.shardgate.cli.text.Output;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.RecoveryPreview;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "group", description = "Add, drain, remove and repair storage groups.")
public final class GroupCommand {
    static final class GroupOption {
        @Option(names = "--group", required = true, paramLabel = "G", description = "The group.")
        private int id;
    }

    static final class GroupSelection {
        @Option(names = "--group", required = true, paramLabel = "G", description = "The group.")
        private int id = -1;

        @Option(names = "--all", required = true, description = "Every group that has no primary.")
        private boolean includesAll;
    }

    static final class PlacementOptions {
        @Option(names = "--allow-shared-host", description = "Accept members of one group on the same host.")
        boolean allowsSharedHost;

        @Option(names = "--allow-shared-zone", description = "Accept members of one group in the same zone.")
        boolean allowsSharedZone;
    }

    @Command(
            name = "add",
            description = "Create a group from three running storage nodes, or one for each of their --members.")
    void addGroup(
            @Option(
                            names = "--nodes",
                            required = true,
                            split = ",",
                            paramLabel = "NODE_ID",
                            description = "The members.")
                    List<String> nodeIds,
            @Mixin PlacementOptions placement,
            @Mixin AdminOptions admin) {
        List<Integer> groupIds = admin.executeCommand(
                        new AdminCommand.AddGroup(nodeIds, placement.allowsSharedHost, placement.allowsSharedZone),
                        AdminResult.GroupAdded.class)
                .listGroupIds();
        admin.printResult(AddGroupCommand.createJson(groupIds), AddGroupCommand.describeGroups(groupIds));
    }

    @Command(name = "drain", description = "Move every shard away from a group and wait.")
    void drainGroup(
            @Mixin GroupOption group,
            @Option(names = "--cancel", description = "Let the group receive shards again.") boolean isCancellation,
            @Mixin AdminOptions admin) {
        admin.executeAndPrint(
                isCancellation ? new AdminCommand.CancelDrain(group.id) : new AdminCommand.DrainGroup(group.id));
    }

    @Command(name = "remove", description = "Forget a group that has no shards.")
    void removeGroup(@Mixin GroupOption group, @Mixin AdminOptions admin) {
        admin.executeAndPrint(new AdminCommand.RemoveGroup(group.id));
    }

    @Command(name = "switchover", description = "Change a group's primary and wait.")
    void switchPrimary(
            @Mixin GroupOption group,
            @Option(
                            names = "--to",
                            paramLabel = "NODE_ID",
                            defaultValue = "",
                            description = "The new primary. Default: either follower.")
                    String nodeId,
            @Mixin AdminOptions admin) {
        admin.executeAndPrint(new AdminCommand.SwitchPrimary(group.id, nodeId));
    }

    @Command(
            name = "resume",
            description = "After a power loss: assert that no disk was restored, so that two members resume.")
    void resumeGroups(@ArgGroup(multiplicity = "1") GroupSelection selection, @Mixin AdminOptions admin) {
        admin.executeAndPrint(new AdminCommand.ResumeGroups(selection.includesAll ? List.of() : List.of(selection.id)));
    }

    @Command(name = "recover", description = "Force a primary on a group that cannot appoint one. May lose writes.")
    void recoverGroup(
            @Mixin GroupOption group,
            @Option(names = "--accept-data-loss", description = "Confirm that acknowledged writes may be lost.")
                    boolean acceptsDataLoss,
            @Option(names = "--dry-run", description = "Only show what each member holds, and what would be kept.")
                    boolean isDryRun,
            @Option(
                            names = "--abandon-member",
                            paramLabel = "NODE_ID",
                            split = ",",
                            description = "Recover without these absent members, whose disks may hold more writes."
                                    + " First stop them for good, and delete their continuity records.")
                    @Nullable
                    List<String> memberIds,
            @Option(
                            names = "--abandon-shard",
                            paramLabel = "SHARD",
                            split = ",",
                            description = "Serve these shards empty, because no intact copy or owner exists.")
                    @Nullable
                    List<Integer> shardIds,
            @Mixin AdminOptions admin) {
        if (!acceptsDataLoss && !isDryRun) {
            throw new CliException("recovering group " + group.id
                    + " may lose acknowledged writes; start its missing members, or pass --accept-data-loss. "
                    + "--dry-run shows what would be kept");
        }
        RecoveryPreview preview = admin.executeCommand(
                        new AdminCommand.PreviewRecovery(group.id, !isDryRun), AdminResult.Recovery.class)
                .preview();
        if (isDryRun) {
            admin.printResult(RecoveryReport.formatJson(preview), RecoveryReport.formatText(preview));
            return;
        }
        System.err.println(RecoveryReport.formatText(preview) + "\n");
        String summary = admin.executeCommand(
                        new AdminCommand.RecoverGroup(
                                group.id,
                                Objects.requireNonNullElse(memberIds, List.of()),
                                Objects.requireNonNullElse(shardIds, List.of()),
                                preview.shards()),
                        AdminResult.Done.class)
                .summary();
        TradeReport trades = TradeReport.checkTrades(admin);
        admin.printResult(
                trades.addJson(Output.createObject().put("summary", summary)), summary + "\n" + trades.formatText());
    }
}
