package io.shardgate.cli.transfer;

import io.shardgate.cli.text.CliException;
import io.shardgate.core.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * The request IDs of the writes to one cluster that may still be in transit, with one immutable file for each batch. They outlast
 * the process, so that the next import can cancel them. Thread-safe, and safe beside other processes.
 */
final class WriteJournal {
    record Entry(byte[] key, String requestId) {}

    private final Path directory;
    private final AtomicBoolean hasFailed = new AtomicBoolean();

    WriteJournal(Path directory) {
        this.directory = directory;
    }

    /** Returns the path for {@link #deleteBatch}. */
    Path saveBatch(List<Entry> entries) {
        Path path = directory.resolve(UUID.randomUUID() + ".json");
        try {
            DurableFiles.createDirectories(directory);
            DurableFiles.replaceFile(path, JsonMapper.shared().writeValueAsBytes(entries));
        } catch (IOException e) {
            if (!hasFailed.getAndSet(true)) {
                TransferReport.printNotice(
                        "Cannot save request IDs, so a later run cannot cancel the writes of an interrupted one: " + e);
            }
        }
        return path;
    }

    List<Path> listBatches() throws IOException {
        return Files.isDirectory(directory)
                ? DurableFiles.listDirectory(directory).stream()
                        .filter(path -> path.toString().endsWith(".json"))
                        .toList()
                : List.of();
    }

    /** Returns no entries if another process has deleted the batch. */
    List<Entry> readBatch(Path path) throws IOException {
        try {
            return List.of(JsonMapper.shared().readValue(Files.readAllBytes(path), Entry[].class));
        } catch (NoSuchFileException deleted) {
            return List.of();
        } catch (JacksonException e) {
            throw new CliException(
                    "file=" + path + " with the request IDs of an interrupted import is damaged; restart"
                            + " the routers, so that none of its writes can arrive, and delete it",
                    e);
        }
    }

    void deleteBatch(Path path) throws IOException {
        if (Files.exists(path)) {
            Files.deleteIfExists(path);
        }
    }
}
