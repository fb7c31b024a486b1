package io.shardgate.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardgate.cli.process.JvmOptions;
import io.shardgate.cli.process.MembersOption;
import io.shardgate.cli.process.ProcessResources;
import io.shardgate.cli.process.Role;
import io.shardgate.transport.Deadline;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Starts and finds the operating system processes of a local cluster. A process is recognized by a marker on its
 * command line, never by a stored pid, which the system may have reused.
 */
final class NodeProcesses {
    private static final int REPORTED_LINE_COUNT = 12;

    private final ClusterDirectory directory;
    private final String markerPrefix;

    NodeProcesses(ClusterDirectory directory) throws IOException {
        this.directory = directory;
        byte[] realPath = directory.getRoot().toRealPath().toString().getBytes(UTF_8);
        markerPrefix = "-Dshardgate.process=" + UUID.nameUUIDFromBytes(realPath) + "/";
    }

    /** A zombie has no command line. */
    static boolean isRunning(ProcessHandle process) {
        return process.info().commandLine().isPresent();
    }

    /** Returns false if a process still exists after {@code timeout}, possibly as a zombie. */
    static boolean waitForExit(Collection<ProcessHandle> processes, Duration timeout) {
        return new Deadline(timeout).waitUntil(() -> processes.stream().noneMatch(ProcessHandle::isAlive));
    }

    /** Returns the running processes by node ID. */
    Map<String, ProcessHandle> findRunningProcesses() {
        Map<String, ProcessHandle> processes = new HashMap<>();
        ProcessHandle.allProcesses().forEach(process -> {
            String commandLine = process.info().commandLine().orElse("");
            int markerIndex = commandLine.indexOf("/java " + markerPrefix);
            if (markerIndex >= 0) {
                int idStart = commandLine.indexOf(markerPrefix, markerIndex) + markerPrefix.length();
                processes.put(commandLine.substring(idStart).split(" ", 2)[0], process);
            }
        });
        return processes;
    }

    Process startProcess(LocalNode node, LaunchConfiguration configuration, List<String> settingArguments)
            throws IOException {
        ProcessResources resources = configuration
                .sizing()
                .getResources(node.role(), configuration.layout().membersPerProcess());
        List<String> command = new ArrayList<>(List.of(
                findDetachProgram(),
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                markerPrefix + node.id()));
        if (configuration.sizing().isOversubscribed()) {
            command.add("-XX:TieredStopAtLevel=1");
        } else if (configuration.layout().listNodes().size()
                > Runtime.getRuntime().availableProcessors()) {
            // Halves the compilers' CPU time for about 6% of the peak; see journal/background-affinity.md.
            Collections.addAll(command, "-XX:FreqInlineSize=80", "-XX:MaxInlineLevel=8", "-XX:InlineSmallCode=1000");
        }
        command.addAll(JvmOptions.listServerOptions(node.role(), resources));
        Collections.addAll(
                command,
                "-jar",
                JvmOptions.getApplicationJar().toString(),
                node.role().getCommandName(),
                "--node-id=" + node.id(),
                "--listen=" + node.getAddress(),
                "--coordinator=" + String.join(",", configuration.layout().listAddresses(Role.COORDINATOR)),
                "--memory=" + resources.memoryBytes(),
                "--cores=" + resources.coreCount(),
                "--log-file=" + directory.getLogFile(node));
        if (node.role() != Role.ROUTER) {
            command.add("--data-dir=" + directory.getDataDirectory(node));
        }
        if (resources.memberCount() > 1) {
            command.add(MembersOption.NAME + "=" + resources.memberCount());
        }
        if (node.location().hasZone()) {
            command.add("--zone=" + node.location().zone());
        }
        if (!node.location().region().isEmpty()) {
            command.add("--region=" + node.location().region());
        }
        command.addAll(settingArguments);

        Files.createDirectories(directory.getLogDirectory());
        File outputFile = directory.getOutputFile(node).toFile();
        if (outputFile.length() > 0) {
            Files.move(outputFile.toPath(), Path.of(outputFile + ".1"), StandardCopyOption.REPLACE_EXISTING);
        }
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.getLogDirectory().toFile())
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(outputFile);
        if (node.role() != Role.STORAGE) {
            // The launcher's value is meant for storage nodes, which alone return the free memory of their arenas.
            builder.environment().put("MALLOC_ARENA_MAX", "1");
        }
        return builder.start();
    }

    String describeExit(LocalNode node, Process process) {
        String output;
        try {
            List<String> lines = new String(Files.readAllBytes(directory.getOutputFile(node)), UTF_8)
                    .lines()
                    .toList();
            output = String.join("\n", lines.subList(Math.max(0, lines.size() - REPORTED_LINE_COUNT), lines.size()));
        } catch (IOException exception) {
            output = exception.toString();
        }
        return "%s exited with code %d; its log is %s, and its output ends with:\n%s"
                .formatted(node.id(), process.exitValue(), directory.getLogFile(node), output);
    }

    /** Both programs replace themselves with the JVM. A new session also keeps the terminal's Ctrl-C away from it. */
    private static String findDetachProgram() {
        boolean hasSetsid = Stream.of(
                        Objects.requireNonNullElse(System.getenv("PATH"), "").split(File.pathSeparator))
                .anyMatch(pathEntry -> Files.isExecutable(Path.of(pathEntry, "setsid")));
        return hasSetsid ? "setsid" : "nohup";
    }
}
