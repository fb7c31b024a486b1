package io.shardgate.cli.admin;

import io.shardgate.backup.MissingPoints;
import io.shardgate.backup.SuspectPoints;
import io.shardgate.backup.UploaderClockCheck;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.cli.session.AdminSession;
import io.shardgate.cli.text.CliException;
import io.shardgate.cli.text.Output;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.topology.RestoreSource;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "restore",
        description = "Fill a new, running cluster from an archive, or restore one hash tag in a live one.")
final class RestoreArchiveCommand implements Callable<Integer> {
    @Mixin
    private ArchiveOptions archiveOptions;

    @Option(
            names = "--time",
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description = "Use the last restore point at or before this RFC 3339 time. Default: the latest.")
    private @Nullable Instant time;

    @Option(
            names = "--allow-inconsistent",
            description = "Also use writes that were archived while a group was down. A trade may then be half done.")
    private boolean allowsInconsistent;

    @Mixin
    private SuspectPointOption suspectOption;

    @picocli.CommandLine.ArgGroup(exclusive = false)
    private @Nullable TagRestore tagRestore;

    @Mixin
    private AdminOptions admin;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterArchive archive = archiveOptions.openArchive();
        if (tagRestore == null) {
            restoreCluster(archive);
        } else if (time == null) {
            throw new CliException("--tag needs --time");
        } else {
            tagRestore.restoreTag(archive, time, suspectOption, admin);
        }
        return 0;
    }

    private void restoreCluster(ClusterArchive archive) throws IOException {
        List<PointName> names = archive.listPoints();
        PointName name = selectPoint(names);
        RestorePoint point = archive.readPoint(name);
        suspectOption.checkReasons(Stream.concat(
                        SuspectPoints.listReasons(archive, name, point.shards()).stream(),
                        MissingPoints.listGapsAfter(archive, names, name, time == null ? Instant.MAX : time).stream())
                .toList());
        UploaderClockCheck clockCheck =
                new UploaderClockCheck(names, name, point, time == null ? name.getTime() : time);
        for (RestorePoint.ShardChain chain : point.shards()) {
            clockCheck.checkChainEnd(archive, chain);
        }
        try (AdminSession session = admin.openSession()) {
            ContinuousBackupCommands.requireFormatLevel(session, point.formatLevel());
            RestoreSource source = new RestoreSource(archiveOptions.getUrl(), archive.clusterId(), name.formatName());
            String restoreTime = RestoreWindow.formatTime(name.timeMillis());
            String summary = session.executeCommand(
                                    new AdminCommand.RestoreArchive(
                                            source,
                                            point.pools(),
                                            point.listShardIds(),
                                            names.stream()
                                                    .mapToLong(PointName::timeMillis)
                                                    .max()
                                                    .orElse(0),
                                            point.formatLevel()),
                                    AdminResult.Done.class)
                            .summary()
                    + ", as of " + restoreTime;
            admin.printResult(
                    Output.createObject()
                            .put("summary", summary)
                            .put("restoreTime", restoreTime)
                            .put("consistent", name.isConsistent()),
                    summary);
        }
    }

    private PointName selectPoint(List<PointName> names) throws IOException {
        List<PointName> restorable = names.stream()
                .filter(name ->
                        name.isConsistent() || (allowsInconsistent && name.kind() == PointName.Kind.INCONSISTENT))
                .toList();
        return PointName.findLastAt(restorable, time == null ? Instant.MAX : time)
                .orElseThrow(() ->
                        new CliException((time == null ? "" : "no restore point is at or before time=" + time + ": ")
                                + "the archive has "
                                + RestoreWindow.fromPoints(names).formatText()));
    }
}
