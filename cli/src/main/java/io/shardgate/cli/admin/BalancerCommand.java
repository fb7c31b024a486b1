package io.shardgate.cli.admin;

import io.shardgate.cli.text.CliException;
import io.shardgate.cli.text.Output;
import io.shardgate.cli.text.Table;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.BalancerPlan;
import io.shardgate.core.admin.BalancerPlan.PlannedMove;
import io.shardgate.core.admin.BalancerStatus;
import io.shardgate.core.runtime.ByteSizes;
import io.shardgate.server.StatusJson;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

@Command(name = "balancer", description = "Control automatic moves by load and disk use.")
public final class BalancerCommand {
    static final class ShardOption {
        @Option(names = "--shard", required = true, paramLabel = "N", description = "The shard.")
        private int id;
    }

    @Command(name = "on", description = "Enable automatic moves.")
    void enableBalancer(@Mixin AdminOptions admin) {
        executeAndPrint(admin, new AdminCommand.SetBalancer(true));
    }

    @Command(name = "off", description = "Disable automatic moves. Running moves continue.")
    void disableBalancer(@Mixin AdminOptions admin) {
        executeAndPrint(admin, new AdminCommand.SetBalancer(false));
    }

    @Command(
            name = "split",
            description = "Allow or forbid automatic splits by size and load, while the balancer is on.")
    void setAutomaticSplits(
            @Parameters(paramLabel = "on|off", description = "The new setting.") String setting,
            @Mixin AdminOptions admin) {
        if (!setting.equals("on") && !setting.equals("off")) {
            throw new CliException("balancer split got '" + setting + "', expected 'on' or 'off'");
        }
        executeAndPrint(admin, new AdminCommand.SetAutomaticSplits(setting.equals("on")));
    }

    @Command(name = "status", description = "Show the imbalance and the balancer's last decision.")
    void showBalancer(@Mixin AdminOptions admin) {
        executeAndPrint(admin, new AdminCommand.GetBalancer());
    }

    @Command(name = "dry-run", description = "Show the moves that the balancer would make, and why. Starts none.")
    void previewBalancer(@Mixin AdminOptions admin) {
        BalancerPlan plan = admin.executeCommand(new AdminCommand.PreviewBalancer(), AdminResult.Plan.class)
                .plan();
        long totalBytes =
                plan.moves().stream().mapToLong(PlannedMove::sizeBytes).sum();
        ObjectNode json = Output.createObject().put("summary", plan.summary()).put("totalBytes", totalBytes);
        ArrayNode jsonMoves = json.putArray("moves");
        Table table = new Table("SHARD", "FROM", "TO", "SIZE", "REASON");
        for (PlannedMove move : plan.moves()) {
            jsonMoves
                    .addObject()
                    .put("shard", move.shardId())
                    .put("sourceGroup", move.sourceGroupId())
                    .put("targetGroup", move.targetGroupId())
                    .put("sizeBytes", move.sizeBytes())
                    .put("reason", move.reason());
            table.addRow(
                    move.shardId(),
                    move.sourceGroupId(),
                    move.targetGroupId(),
                    ByteSizes.formatSize(move.sizeBytes()),
                    move.reason());
        }
        admin.printResult(
                json,
                "Dry run: " + plan.summary()
                        + (plan.moves().isEmpty()
                                ? ""
                                : "\n\n" + table + "\n\nThe moves would copy " + ByteSizes.formatSize(totalBytes)));
    }

    @Command(
            name = "rebalance",
            description = "Even out the groups now, and wait. An interrupt lets only the running moves finish.")
    void rebalanceGroups(@Mixin AdminOptions admin) {
        admin.executeAndPrint(new AdminCommand.RebalanceGroups());
    }

    @Command(name = "pin", description = "Let only the command 'move' move a shard.")
    void pinShard(@Mixin ShardOption shard, @Mixin AdminOptions admin) {
        admin.executeAndPrint(new AdminCommand.PinShard(shard.id));
    }

    @Command(name = "unpin", description = "Let the balancer and drains move a shard again.")
    void unpinShard(@Mixin ShardOption shard, @Mixin AdminOptions admin) {
        admin.executeAndPrint(new AdminCommand.UnpinShard(shard.id));
    }

    private static void executeAndPrint(AdminOptions admin, AdminCommand command) {
        BalancerStatus balancer =
                admin.executeCommand(command, AdminResult.Balancer.class).balancer();
        admin.printResult(StatusJson.toJson(balancer), StatusReport.formatBalancer(balancer));
    }
}
