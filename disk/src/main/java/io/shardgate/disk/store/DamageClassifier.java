package io.shardgate.disk.store;

import io.shardgate.core.file.DurableFiles;
import io.shardgate.core.message.TransferMessage.CheckpointFile;
import io.shardgate.disk.file.FileFunction;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Distinguishes damage of a file from a transient error, and from a failure of the whole device or process, such as a
 * lack of file descriptors. Only damage may lead to a quarantine. Thread-safe.
 */
final class DamageClassifier {
    private static final int ATTEMPT_COUNT = 3;
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final FileVerifier verifier;
    private final Path referenceDirectory;

    /** {@code referenceDirectory} holds files that belong to no store. Reading one shows that the device works. */
    DamageClassifier(FileVerifier verifier, Path referenceDirectory) {
        this.verifier = verifier;
        this.referenceDirectory = referenceDirectory;
    }

    /**
     * Returns the result of {@code reader}, which must only read, from the first attempt that succeeds.
     *
     * @throws DamagedFileException if every attempt met a failed checksum, missing data, or an error that a reference
     *     file did not have
     */
    <T> T readWithRetries(FileFunction<T> reader) throws IOException {
        for (int attempt = 1; ; attempt++) {
            try {
                return reader.callTask();
            } catch (AccessDeniedException e) {
                // The content is intact, and an operator can restore the permissions.
                throw e;
            } catch (IOException e) {
                boolean isIoError = !(e instanceof DamagedFileException || e instanceof NoSuchFileException);
                if (isIoError && !isReferenceReadable()) {
                    throw e;
                } else if (attempt == ATTEMPT_COUNT) {
                    throw e instanceof DamagedFileException
                            ? e
                            : new DamagedFileException(ATTEMPT_COUNT + " reads failed: " + e, e);
                } else if (isIoError) {
                    LockSupport.parkNanos(RETRY_DELAY_NANOS);
                }
            }
        }
    }

    /** Verifies {@code file}, and describes its damage. Returns null if it is intact. */
    @Nullable
    String findFileDamage(Path directory, CheckpointFile file) throws IOException {
        try {
            CheckpointFile _ = readWithRetries(() -> {
                verifier.verifyFile(directory, file);
                return file;
            });
            return null;
        } catch (DamagedFileException e) {
            return file.name() + ": " + e.getMessage();
        }
    }

    private boolean isReferenceReadable() {
        try {
            // The names of temporary files start with a dot, so the last file is a complete one.
            List<Path> paths = DurableFiles.listDirectory(referenceDirectory);
            return !paths.isEmpty() && verifier.readPrefix(paths.getLast(), 1).length == 1;
        } catch (IOException e) {
            return false;
        }
    }
}
