package io.shardgate.cli.admin;

import io.shardgate.cli.session.AdminSession;
import io.shardgate.cli.session.MoveReport;
import io.shardgate.cli.text.CliException;
import io.shardgate.cli.text.Units;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.ClusterStatus.ShardStatus;
import io.shardgate.core.admin.MoveStatus;
import io.shardgate.core.topology.MoveProgress;
import io.shardgate.protocol.ShardIds;
import io.shardgate.server.StatusJson;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "move",
        description = "Move a shard to another group and wait. Exits with 0 only if the move completed.")
public final class MoveCommand implements Runnable {
    // Not marked as required, because picocli would then require them of the subcommands too.
    @Option(
            names = "--shard",
            paramLabel = "N",
            description = "The shard to move, or a split one, whose descendants move. Required.")
    private @Nullable Integer shardId;

    @Option(names = "--to-group", paramLabel = "G", description = "The target group. Required.")
    private @Nullable Integer targetGroupId;

    @Option(
            names = "--max-freeze",
            paramLabel = "DURATION",
            defaultValue = "50ms",
            description = "Bound on the pause of the shard's writes. Default: ${DEFAULT-VALUE}.")
    private Duration maxFreeze;

    @Option(
            names = "--copy-rate",
            paramLabel = "SIZE",
            converter = Units.SizeConverter.class,
            description = "Bytes per second that each target member copies; 0 for no limit. Default: adaptive.")
    private long copyBytesPerSecond = AdminCommand.MoveShard.DEFAULT_COPY_RATE;

    @Option(
            names = "--catch-up-rate",
            paramLabel = "SIZE",
            converter = Units.SizeConverter.class,
            description = "Bytes per second of the change stream. Default: no limit.")
    private long catchUpBytesPerSecond;

    @Option(names = "--no-wait", description = "Return once the move has started.")
    private boolean returnsAtStart;

    @Mixin
    private AdminOptions admin;

    @Override
    public void run() {
        if (shardId == null || targetGroupId == null) {
            throw new CliException("move needs --shard and --to-group, or a subcommand: list, status or abort");
        }
        if (maxFreeze.isZero()) {
            throw new CliException("--max-freeze must be greater than 0");
        }
        try (AdminSession session = admin.openSession()) {
            if (listDescendants(session, shardId).isEmpty()) {
                MoveStatus move = runMove(session, shardId, targetGroupId);
                admin.printResult(StatusJson.toJson(move), describeMove(move));
                requireSuccess(move);
            } else {
                moveDescendants(session, shardId, targetGroupId);
            }
        }
    }

    /** Moves one at a time, and stops at an abort. The list is read again each time, because a descendant may be split meanwhile. */
    private void moveDescendants(AdminSession session, int splitShardId, int groupId) {
        List<MoveStatus> moves = new ArrayList<>();
        try {
            while (true) {
                Optional<ShardStatus> next = listDescendants(session, splitShardId).stream()
                        .filter(shard -> shard.groupId() != groupId
                                && moves.stream()
                                        .noneMatch(move -> ShardIds.containsShard(move.shardId(), shard.shardId())))
                        .findFirst();
                if (next.isEmpty()) {
                    break;
                }
                moves.add(runMove(session, next.get().shardId(), groupId));
                requireSuccess(moves.getLast());
            }
            if (moves.isEmpty()) {
                throw new CliException(
                        "all descendants of shardId=" + splitShardId + " are already in groupId=" + groupId);
            }
        } finally {
            if (!moves.isEmpty()) {
                admin.printResult(
                        StatusJson.toJson(moves),
                        moves.stream().map(this::describeMove).collect(Collectors.joining("\n")));
            }
        }
    }

    private static List<ShardStatus> listDescendants(AdminSession session, int ancestorId) {
        return session.getStatus().shards().stream()
                .filter(shard -> shard.shardId() != ancestorId
                        && ShardIds.streamPath(shard.shardId()).anyMatch(id -> id == ancestorId))
                .toList();
    }

    private MoveStatus runMove(AdminSession session, int movedShardId, int groupId) {
        MoveStatus move = session.startMove(new AdminCommand.MoveShard(
                movedShardId, groupId, maxFreeze.toNanos(), copyBytesPerSecond, catchUpBytesPerSecond));
        return returnsAtStart ? move : session.waitForMove(move, progress -> {});
    }

    private String describeMove(MoveStatus move) {
        return returnsAtStart ? "Started move " + move.moveId() : MoveReport.formatOutcome(move);
    }

    private void requireSuccess(MoveStatus move) {
        if (!returnsAtStart && move.phase() != MoveProgress.Phase.COMPLETED) {
            throw new CliException("move " + move.moveId() + " was aborted: " + move.reason());
        }
    }

    @Command(name = "list", description = "List the running moves and the most recent ended ones.")
    void listMoves(@Mixin AdminOptions options) {
        List<MoveStatus> moves = options.executeCommand(new AdminCommand.ListMoves(), AdminResult.Moves.class)
                .moves();
        options.printResult(StatusJson.toJson(moves), MoveReport.formatList(moves));
    }

    @Command(name = "status", description = "Show the progress or outcome of a move.")
    void showMove(@Parameters(paramLabel = "ID", description = "The move.") long moveId, @Mixin AdminOptions options) {
        MoveStatus move = options.executeCommand(new AdminCommand.GetMove(moveId), AdminResult.Move.class)
                .move();
        options.printResult(StatusJson.toJson(move), MoveReport.formatDetails(move));
    }

    @Command(name = "abort", description = "Abort a move and wait. Fails if the owner has already switched.")
    void abortMove(@Parameters(paramLabel = "ID", description = "The move.") long moveId, @Mixin AdminOptions options) {
        MoveStatus move = options.executeCommand(new AdminCommand.CancelMove(moveId), AdminResult.Move.class)
                .move();
        options.printResult(StatusJson.toJson(move), MoveReport.formatOutcome(move));
    }
}
