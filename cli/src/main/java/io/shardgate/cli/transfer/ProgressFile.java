package io.shardgate.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.shardgate.core.file.DurableFiles;
import io.shardgate.server.UserCache;
import io.shardgate.transport.Deadline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * The saved position of one unfinished transfer. Everything before it is durable, and losing the file only repeats work. It is valid
 * only while the cluster has the state with which it was saved.
 */
final class ProgressFile {
    /** {@code outputBytes} is the size of the sink's file at {@code position}. Release 0.3.0 saved no {@code clusterState}. */
    record Progress(
            KeySource.Position position,
            long outputBytes,
            TransferReport.Counts counts,
            @Nullable String clusterState) {}

    interface StateReader {
        /** Returns a text that differs after any change of the cluster's data. */
        String readState() throws IOException;
    }

    private static final Duration SAVE_INTERVAL = Duration.ofSeconds(2);

    private final @Nullable Path path;
    private final Duration saveInterval;
    private final StateReader stateReader;
    private Deadline saveDeadline;
    private boolean hasFailed;

    /** {@code identity} covers the source's content and the destination. Without one, nothing is saved. */
    ProgressFile(@Nullable String identity, StateReader stateReader) {
        this(
                identity == null
                        ? null
                        : UserCache.getDirectory()
                                .resolve("transfer-" + UUID.nameUUIDFromBytes(identity.getBytes(UTF_8))),
                SAVE_INTERVAL,
                stateReader);
    }

    ProgressFile(@Nullable Path path, Duration saveInterval, StateReader stateReader) {
        this.stateReader = stateReader;
        this.path = path;
        this.saveInterval = saveInterval;
        saveDeadline = new Deadline(saveInterval);
    }

    /** Returns an instance that saves nothing. */
    static ProgressFile createDisabled() {
        return new ProgressFile(null, () -> "");
    }

    /** Returns null if no valid position is saved. */
    @Nullable
    Progress readProgress() throws IOException {
        Progress saved;
        try {
            saved = path == null ? null : JsonMapper.shared().readValue(Files.readAllBytes(path), Progress.class);
        } catch (IOException | JacksonException absentOrDamaged) {
            return null;
        }
        if (saved != null && !stateReader.readState().equals(saved.clusterState())) {
            TransferReport.printNotice("Beginning again, because the cluster has changed since the saved position");
            return null;
        }
        return saved;
    }

    void saveProgress(KeySource.Position position, long outputBytes, TransferReport.Counts counts) throws IOException {
        Progress progress = new Progress(position, outputBytes, counts, stateReader.readState());
        saveDeadline = new Deadline(saveInterval);
        try {
            if (path != null) {
                DurableFiles.createDirectories(requireNonNull(path.getParent()));
                DurableFiles.replaceFile(path, JsonMapper.shared().writeValueAsBytes(progress));
            }
        } catch (IOException e) {
            disableSaving(e);
        }
    }

    /** Returns the path for the run's own output. It is temporary if the progress cannot be saved. */
    Path locateCompanionFile() throws IOException {
        if (path != null) {
            try {
                Path companion = Path.of(path + ".jsonl");
                DurableFiles.createDirectories(requireNonNull(path.getParent()));
                Files.write(companion, new byte[0], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
                return companion;
            } catch (IOException e) {
                disableSaving(e);
            }
        }
        Path temporaryPath = Files.createTempFile("shardgate-transfer", ".jsonl");
        temporaryPath.toFile().deleteOnExit();
        return temporaryPath;
    }

    boolean isEnabled() {
        return path != null && !hasFailed;
    }

    boolean isSaveDue() {
        return isEnabled() && saveDeadline.hasExpired();
    }

    void deleteFile() throws IOException {
        if (path != null && Files.exists(path)) {
            Files.delete(path);
        }
    }

    private void disableSaving(IOException e) {
        hasFailed = true;
        TransferReport.printNotice("Cannot save the progress, so an interrupted run will repeat its work: " + e);
    }
}
