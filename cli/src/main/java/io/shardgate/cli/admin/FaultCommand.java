package io.shardgate.cli.admin;

import io.shardgate.cli.text.CliException;
import io.shardgate.core.admin.AdminCommand;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "fault", description = "Inject faults into nodes started with --enable-fault-injection.")
public final class FaultCommand {
    @Command(name = "lag", description = "Delay a storage node. 0s clears a delay; an omitted delay stays as it is.")
    void injectLag(
            @Option(names = "--node", required = true, paramLabel = "NODE_ID", description = "The follower.")
                    String nodeId,
            @Option(names = "--apply-delay", paramLabel = "DURATION", description = "Delay of its apply step.")
                    @Nullable
                    Duration applyDelay,
            @Option(
                            names = "--receive-delay",
                            paramLabel = "DURATION",
                            description = "Delay of its receipt of the log.")
                    @Nullable
                    Duration receiveDelay,
            @Option(names = "--sync-delay", paramLabel = "DURATION", description = "Delay of each sync of its log.")
                    @Nullable
                    Duration syncDelay,
            @Mixin AdminOptions admin) {
        if (applyDelay == null && receiveDelay == null && syncDelay == null) {
            throw new CliException("fault lag needs --apply-delay, --receive-delay or --sync-delay");
        }
        admin.executeAndPrint(new AdminCommand.SetLag(
                nodeId, toDelayNanos(applyDelay), toDelayNanos(receiveDelay), toDelayNanos(syncDelay)));
    }

    @Command(
            name = "link",
            description =
                    "Delay or drop the traffic between two sets of processes. Without either option, clear the fault.")
    void injectLinkFault(
            @Option(
                            names = "--between",
                            required = true,
                            split = ",",
                            paramLabel = "NODE_ID",
                            description = "The processes on one side.")
                    List<String> firstNodeIds,
            @Option(
                            names = "--and",
                            required = true,
                            split = ",",
                            paramLabel = "NODE_ID",
                            description = "The processes on the other side.")
                    List<String> secondNodeIds,
            @Option(names = "--delay", paramLabel = "DURATION", description = "Delay of each direction.") @Nullable
                    Duration delay,
            @Option(names = "--drop", description = "Drop all traffic without closing the connections.")
                    boolean isDropping,
            @Mixin AdminOptions admin) {
        admin.executeAndPrint(new AdminCommand.SetLinkFault(
                firstNodeIds, secondNodeIds, delay == null ? 0 : delay.toNanos(), isDropping));
    }

    private static long toDelayNanos(@Nullable Duration delay) {
        return delay == null ? AdminCommand.SetLag.UNCHANGED : delay.toNanos();
    }
}
