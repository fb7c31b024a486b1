package io.shardgate.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.shardgate.cli.process.Role;
import io.shardgate.cli.text.CliException;
import io.shardgate.cli.text.Output;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The files of a local cluster. */
public final class ClusterDirectory {
    private final Path root;
    private final Path launchFile;
    private final Path processFile;

    private ClusterDirectory(Path root) {
        this.root = root.toAbsolutePath().normalize();
        launchFile = this.root.resolve("launch.json");
        processFile = this.root.resolve("cluster.json");
    }

    static ClusterDirectory createDirectory(Path root) throws IOException {
        if (Files.exists(root) && !Files.isDirectory(root)) {
            throw new CliException("--dir " + root + " is not a directory");
        }
        Files.createDirectories(root);
        return new ClusterDirectory(root);
    }

    public static ClusterDirectory openDirectory(Path root) {
        ClusterDirectory directory = new ClusterDirectory(root);
        if (!directory.hasCluster()) {
            throw new CliException(
                    "--dir " + root + " holds no cluster (launch.json is absent); create one with 'cluster up'");
        }
        return directory;
    }

    public Path getRoot() {
        return root;
    }

    boolean hasCluster() {
        return Files.exists(launchFile);
    }

    public Path getDataRoot() {
        return root.resolve("data");
    }

    Path getDataDirectory(LocalNode node) {
        return getDataRoot().resolve(node.id());
    }

    Path getLogDirectory() {
        return root.resolve("logs");
    }

    Path getLogFile(LocalNode node) {
        return getLogDirectory().resolve(node.id() + ".log");
    }

    /** Returns the file that receives stdout and stderr: startup errors and messages of the JVM. */
    Path getOutputFile(LocalNode node) {
        return getLogDirectory().resolve(node.id() + ".out");
    }

    /** Blocks until no other command starts or stops processes of this cluster. */
    Closeable acquireLock() throws IOException {
        FileChannel channel = FileChannel.open(root.resolve("lock"), CREATE, WRITE);
        channel.lock();
        return channel;
    }

    public LaunchConfiguration readConfiguration() {
        LaunchConfiguration configuration;
        try {
            configuration = JsonMapper.shared().readValue(launchFile, LaunchConfiguration.class);
        } catch (JacksonException exception) {
            throw new CliException(launchFile + " is invalid: " + exception.getOriginalMessage(), exception);
        }
        if (configuration.formatVersion() != LaunchConfiguration.FORMAT_VERSION) {
            throw new CliException("%s has formatVersion %d, but this build reads %d"
                    .formatted(launchFile, configuration.formatVersion(), LaunchConfiguration.FORMAT_VERSION));
        }
        return configuration;
    }

    void writeConfiguration(LaunchConfiguration configuration) throws IOException {
        replaceFile(launchFile, JsonMapper.shared().valueToTree(configuration));
    }

    /** Rewrites {@code cluster.json}. A stopped node keeps its last pid, because readers pass the field to kill(2). */
    void writeProcessList(List<LocalNode> nodes, Map<String, ProcessHandle> runningProcesses) throws IOException {
        Map<String, Long> pids = readLastPids();
        runningProcesses.forEach((id, process) -> pids.put(id, process.pid()));
        ObjectNode document = Output.createObject();
        ArrayNode entries = document.putArray("processes");
        for (LocalNode node : nodes) {
            ObjectNode entry = entries.addObject()
                    .put("id", node.id())
                    .put("role", node.role().getCommandName())
                    .put("pid", pids.get(node.id()));
            if (node.role() == Role.ROUTER) {
                entry.put("clientPort", node.port());
            } else {
                entry.put("dataDirectory", getDataDirectory(node).toString());
            }
            if (node.location().hasZone()) {
                entry.put("zone", node.location().zone());
            }
            if (!node.location().region().isEmpty()) {
                entry.put("region", node.location().region());
            }
            entry.put("httpPort", node.getHttpPort())
                    .put("address", node.getAddress())
                    .put("logFile", getLogFile(node).toString());
        }
        replaceFile(processFile, document);
    }

    JsonNode readProcessList() {
        return JsonMapper.shared().readTree(processFile);
    }

    private Map<String, Long> readLastPids() {
        Map<String, Long> pids = new HashMap<>();
        try {
            for (JsonNode entry : readProcessList().path("processes")) {
                if (entry.path("pid").isNumber()) {
                    pids.put(entry.path("id").asString(), entry.path("pid").asLong());
                }
            }
            return pids;
        } catch (JacksonException absentOrInvalid) {
            return new HashMap<>();
        }
    }

    private void replaceFile(Path file, JsonNode content) throws IOException {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        Files.writeString(
                temporaryFile, content.toPrettyString() + "\n", UTF_8, CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        try (FileChannel directory = FileChannel.open(root, READ)) {
            directory.force(true);
        }
    }
}
