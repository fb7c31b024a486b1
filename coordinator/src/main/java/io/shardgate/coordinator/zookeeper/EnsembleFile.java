package io.shardgate.coordinator.zookeeper;

import io.shardgate.core.disk.CorruptionException;
import io.shardgate.core.file.DurableFiles;
import io.shardgate.core.file.FileEnvelope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The stored {@link Ensemble}. Its existence means that the directory holds a position in that list. */
public final class EnsembleFile {
    private static final FileEnvelope ENVELOPE = new FileEnvelope(0x5347454e, 1); // "SGEN"

    private EnsembleFile() {}

    /** Makes {@code addresses} the members at the next start, as a restored copy must. A list of those members keeps its version. */
    public static void adoptAddresses(Path dataDirectory, List<String> addresses) throws IOException {
        if (!hasAddresses(dataDirectory, addresses)) {
            deleteFile(dataDirectory);
        }
    }

    private static boolean hasAddresses(Path dataDirectory, List<String> addresses) throws IOException {
        try {
            Ensemble stored = readFile(dataDirectory);
            return stored != null && Set.copyOf(stored.listAddresses()).equals(Set.copyOf(addresses));
        } catch (CorruptionException _) {
            return false;
        }
    }

    static void deleteFile(Path dataDirectory) throws IOException {
        if (Files.deleteIfExists(getPath(dataDirectory))) {
            DurableFiles.syncFile(getDirectory(dataDirectory));
        }
    }

    /** Returns null without a file. Throws if the command line contradicts the stored list. */
    static @Nullable Ensemble readEnsemble(ZooKeeperSettings settings) throws IOException {
        Ensemble stored = readFile(settings.dataDirectory());
        if (stored == null) {
            return null;
        }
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

    private static @Nullable Ensemble readFile(Path dataDirectory) throws IOException {
        byte[] content = ENVELOPE.readFile(getPath(dataDirectory));
        return content == null ? null : Ensemble.CODEC.decodeRecord(content);
    }

    private static Path getPath(Path dataDirectory) {
        return getDirectory(dataDirectory).resolve("ensemble");
    }
}
