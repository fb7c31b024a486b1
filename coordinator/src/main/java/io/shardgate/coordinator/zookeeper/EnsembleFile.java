package io.shardgate.coordinator.zookeeper;

import io.shardgate.core.file.DurableFiles;
import io.shardgate.core.file.FileEnvelope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The stored {@link Ensemble}. Its existence means that the directory holds a position in that list. */
public final class EnsembleFile {
    private static final FileEnvelope ENVELOPE = new FileEnvelope(0x5347454e, 1); // "SGEN"

    private EnsembleFile() {}

    /** Makes the next start take the members from its command line, as a restored copy must. */
    public static void deleteFile(Path dataDirectory) throws IOException {
        if (Files.deleteIfExists(getPath(dataDirectory))) {
            DurableFiles.syncFile(getDirectory(dataDirectory));
        }
    }

    /** Returns null without a file. Throws if the command line contradicts the stored list. */
    static @Nullable Ensemble readEnsemble(ZooKeeperSettings settings) throws IOException {
        byte[] content = ENVELOPE.readFile(getPath(settings.dataDirectory()));
        if (content == null) {
            return null;
        }
        Ensemble stored = Ensemble.CODEC.decodeRecord(content);
        if (stored.version() == 0) {
            return Ensemble.createInitial(settings.coordinatorAddresses());
        }
        boolean isOriginal = stored.findPosition(settings.advertisedAddress()) != null
                && settings.coordinatorAddresses().stream().allMatch(stored.toAddresses(false)::containsAddress);
        if (!isOriginal) {
            throw new IOException("dataDirectory=" + settings.dataDirectory() + " belongs to the coordinators "
                    + stored.listAddresses() + ", but this one is " + settings.advertisedAddress() + " of "
                    + settings.coordinatorAddresses() + ". Correct --coordinator or --data-dir. If this is a restored"
                    + " copy, start it once with --adopt-coordinators");
        }
        return stored;
    }

    static void writeEnsemble(Path dataDirectory, Ensemble ensemble) throws IOException {
        ENVELOPE.writeFile(getPath(dataDirectory), Ensemble.CODEC.encodeRecord(ensemble));
    }

    static Path getDirectory(Path dataDirectory) {
        return dataDirectory.resolve("zookeeper");
    }

    private static Path getPath(Path dataDirectory) {
        return getDirectory(dataDirectory).resolve("ensemble");
    }
}
