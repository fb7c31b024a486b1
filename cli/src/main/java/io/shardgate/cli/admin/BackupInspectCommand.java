package io.shardgate.cli.admin;

import io.shardgate.cli.local.ClusterDirectory;
import io.shardgate.cli.text.CliException;
import io.shardgate.cli.text.Output;
import io.shardgate.cli.text.ProgressLine;
import io.shardgate.cli.text.Table;
import io.shardgate.server.restore.BackupCompleteness;
import io.shardgate.server.restore.BackupInspector;
import io.shardgate.server.restore.BackupManifest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(
        name = "inspect",
        description =
                "Build the manifest of a stopped cluster's copied directories. Exits with 1 if the backup is incomplete.")
final class BackupInspectCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "PATH",
            description = "A data directory, a directory of data directories, or a manifest from another host.")
    private List<Path> paths = new ArrayList<>();

    @Option(names = "--dir", paramLabel = "D", description = "The directory of a local cluster, or a copy of it.")
    private @Nullable Path clusterDirectory;

    @Option(
            names = "--manifest",
            paramLabel = "FILE",
            description = "The file to write. Default with --dir: D/data/manifest.json.")
    private @Nullable Path manifestFile;

    @Option(
            names = "--partial",
            description = "Do not check completeness, because other hosts have the remaining directories.")
    private boolean isPartial;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        if (clusterDirectory != null) {
            Path dataRoot = ClusterDirectory.openDirectory(clusterDirectory).getDataRoot();
            paths.add(dataRoot);
            manifestFile = Objects.requireNonNullElse(manifestFile, dataRoot.resolve(BackupManifest.FILE_NAME));
        }
        if (paths.isEmpty() || manifestFile == null) {
            throw new CliException("name the backup with --dir D, or with --manifest FILE and at least one PATH");
        }
        List<BackupManifest> parts = new ArrayList<>();
        for (Path path : paths) {
            ProgressLine.TERMINAL.showText("Reading " + path);
            parts.add(BackupInspector.inspectPath(path));
        }
        ProgressLine.TERMINAL.eraseLine();
        BackupManifest manifest = BackupManifest.mergeManifests(parts);
        List<String> problems = isPartial ? List.of() : BackupCompleteness.listProblemsAndUnprovenLogs(manifest);
        manifest.writeFile(manifestFile);
        printReport(manifest, manifestFile, problems);
        return problems.isEmpty() ? 0 : 1;
    }

    private void printReport(BackupManifest manifest, Path file, List<String> problems) {
        ObjectNode json = Output.createObject()
                .put("manifest", file.toString())
                .put("complete", !isPartial && problems.isEmpty())
                .put("storageNodeCount", manifest.storageNodes().size())
                .put("coordinatorCount", manifest.coordinators().size());
        problems.forEach(json.putArray("problems")::add);
        List<String> defects = BackupCompleteness.listDefects(manifest);
        defects.forEach(json.putArray("defects")::add);
        String defectText = defects.stream()
                .map(defect -> "\nDefect: " + Table.escapeControlCharacters(defect))
                .collect(Collectors.joining());
        String verdict = problems.isEmpty()
                ? "\nThe backup is complete"
                : "\nThe backup is incomplete:\n  "
                        + problems.stream().map(Table::escapeControlCharacters).collect(Collectors.joining("\n  "));
        output.printResult(
                json,
                "Wrote %s: %d storage nodes, %d coordinators%s"
                        .formatted(
                                file,
                                manifest.storageNodes().size(),
                                manifest.coordinators().size(),
                                defectText + (isPartial ? "" : verdict)));
    }
}
