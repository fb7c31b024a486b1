package io.shardgate.cli.local;

import io.shardgate.cli.text.CliException;
import io.shardgate.core.file.DurableFiles;
import io.shardgate.core.topology.MemberIds;
import io.shardgate.server.restore.BackupInspector;
import io.shardgate.server.restore.BackupManifest;
import io.shardgate.server.restore.DirectoryRestore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/**
 * The files of {@code cluster up --restored}. The coordinators' directories are deleted only after their metadata is in a verified manifest,
 * and only once. That manifest's name records the step, so a repeated command resumes there.
 */
final class LocalRestore {
    private final ClusterDirectory directory;
    private final Path manifestFile;
    /** The manifest while the directories of the former coordinators are deleted. */
    private final Path verifiedFile;
    /** The manifest from then until every storage directory has the new cluster ID. */
    private final Path startedFile;

    LocalRestore(ClusterDirectory directory) {
        this.directory = directory;
        manifestFile = directory.getDataRoot().resolve(BackupManifest.FILE_NAME);
        verifiedFile = directory.getDataRoot().resolve("restore-verified.json");
        startedFile = directory.getDataRoot().resolve("restore-started.json");
    }

    /** Verifies the backup, and empties the coordinators. A backup without a manifest is inspected first. */
    DirectoryRestore prepareRestore(List<LocalNode> coordinators, boolean isIncompleteAllowed) throws IOException {
        Path root = directory.getDataRoot();
        BackupManifest manifest = BackupInspector.inspectPath(Stream.of(startedFile, verifiedFile, manifestFile)
                .filter(Files::exists)
                .findFirst()
                .orElse(root));
        DirectoryRestore restore = DirectoryRestore.verifyBackup(
                manifest,
                manifest.storageNodes().stream()
                        .map(copy -> root.resolve(
                                MemberIds.guessProcessId(copy.member().nodeId())))
                        .distinct()
                        .toList(),
                isUnfinished() ? List.of() : DirectoryRestore.listCoordinatorDifferences(manifest, root),
                isIncompleteAllowed);
        if (!Files.exists(startedFile)) {
            restore.requireClusterId(0);
            manifest.writeFile(verifiedFile);
            for (LocalNode coordinator : coordinators) {
                PathUtils.cleanDirectory(Files.createDirectories(directory.getDataDirectory(coordinator))
                        .toRealPath());
                DurableFiles.syncDirectory(directory.getDataDirectory(coordinator));
            }
            DurableFiles.renameFile(verifiedFile, startedFile);
        }
        return restore;
    }

    /** Runs before the storage nodes start, which outdates the manifest. */
    void finishRestore() throws IOException {
        Files.deleteIfExists(manifestFile);
        Files.delete(startedFile);
        DurableFiles.syncDirectory(directory.getDataRoot());
    }

    /** Runs before a start that is no restore. The manifest would otherwise be copied into a later backup, which it does not describe. */
    void prepareOrdinaryStart() throws IOException {
        if (isUnfinished()) {
            throw new CliException("the restore in " + directory.getRoot()
                    + " was interrupted; continue it with 'cluster up " + ClusterRequest.RESTORED_OPTION + "'");
        }
        Files.deleteIfExists(manifestFile);
    }

    private boolean isUnfinished() {
        return Files.exists(verifiedFile) || Files.exists(startedFile);
    }
}
