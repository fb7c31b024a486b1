package io.shardgate.server.restore;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.file.DurableFiles;
import io.shardgate.core.topology.MemberIds;
import io.shardgate.disk.file.DataDirectory;
import io.shardgate.disk.file.StateFiles;
import io.shardgate.server.MemberDirectories;
import io.shardgate.server.RecordedCoordinators;
import io.shardgate.server.StorageProcessSettings;
import io.shardgate.storage.state.LocalMember;
import io.shardgate.storage.state.MemberIdentity;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Restores storage directories as members of a new cluster. A directory gets the new cluster ID only after all of its files have matched the
 * manifest and are durable. That is its only change of state, and is atomic, so an interrupted restore can be repeated.
 */
public final class DirectoryRestore {
    public static final String ALLOW_INCOMPLETE_OPTION = "--allow-incomplete";
    private static final int MAX_LISTED_PROBLEM_COUNT = 50;

    private final BackupManifest manifest;
    /** The verified directories that still have the cluster ID of the backup. */
    private final Map<Path, MemberIdentity> pendingMembers = new LinkedHashMap<>();
    /** The directories with another cluster ID, which must be that of this restore. */
    private final Map<Path, MemberIdentity> rewrittenMembers = new LinkedHashMap<>();

    /** The data directories that hold the members, and whose recorded coordinators are those of the backup. */
    private final Map<Path, Path> processDirectoriesByMemberDirectory = new HashMap<>();

    private DirectoryRestore(BackupManifest manifest) {
        this.manifest = manifest;
    }

    /**
     * Verifies the backup and {@code storageDirectories}, and changes nothing.
     *
     * @param otherProblems further reasons to refuse the restore, which the exception lists too
     * @param isIncompleteAllowed the coordinators then make each incomplete group wait for a forced recovery
     */
    public static DirectoryRestore verifyBackup(
            BackupManifest manifest,
            List<Path> storageDirectories,
            List<String> otherProblems,
            boolean isIncompleteAllowed)
            throws IOException {
        if (!isIncompleteAllowed || manifest.coordinators().isEmpty()) {
            requireNoProblem("the backup is incomplete", BackupCompleteness.listProblemsAndUnprovenLogs(manifest));
        }
        DirectoryRestore restore = new DirectoryRestore(manifest);
        List<String> problems = new ArrayList<>(otherProblems);
        for (Path directory : storageDirectories) {
            problems.addAll(restore.addProcessDirectory(directory));
        }
        requireNoProblem("the directories differ from the manifest", problems);
        return restore;
    }

    /** Compares the directories in {@code parent} with the coordinators of {@code manifest} that have their names. */
    public static List<String> listCoordinatorDifferences(BackupManifest manifest, Path parent) throws IOException {
        List<String> differences = new ArrayList<>();
        for (BackupManifest.CoordinatorCopy copy : manifest.coordinators()) {
            differences.addAll(FileChecksums.listDifferences(parent.resolve(copy.name()), copy.files()));
        }
        return differences;
    }

    /** Returns the command that creates the new cluster, or finds it again. */
    public AdminCommand.RestoreCluster createCommand() {
        return AdminCommand.RestoreCluster.createCommand(
                manifest.computeBackupId(),
                manifest.decodeMetadata(),
                pendingMembers.values().stream()
                        .map(MemberIdentity::groupId)
                        .distinct()
                        .toList());
    }

    /** Throws if a directory has neither the cluster ID of the backup nor {@code clusterId}, which is 0 before the restore has one. */
    public void requireClusterId(long clusterId) throws IOException {
        requireNoProblem(
                "the directories differ from the manifest",
                rewrittenMembers.entrySet().stream()
                        .filter(entry -> entry.getValue().clusterId() != clusterId)
                        .map(entry -> entry.getKey() + " has clusterId="
                                + entry.getValue().clusterId()
                                + ", which is neither the backup's nor that of this restore")
                        .toList());
    }

    /** Gives every directory {@code clusterId}, which is the result of {@link #createCommand}. */
    public void assignClusterId(long clusterId) throws IOException {
        requireClusterId(clusterId);
        for (Path path : pendingMembers.keySet()) {
            try (DataDirectory directory = DataDirectory.lockDirectory(path);
                    Stream<Path> files = Files.walk(directory.getLiveDirectory(), FileVisitOption.FOLLOW_LINKS)) {
                // A copy program leaves its files in the page cache.
                for (Path file : Stream.concat(files, Stream.of(path, path.resolve("..")))
                        .toList()) {
                    DurableFiles.syncFile(file);
                }
                RecordedCoordinators.forgetAddresses(path);
                RecordedCoordinators.forgetAddresses(requireNonNull(processDirectoriesByMemberDirectory.get(path)));
                StateFiles state = new StateFiles(path.resolve(MemberDirectories.STATE_DIRECTORY), _ -> {});
                byte[] content = requireNonNull(
                        StateFiles.inspectFile(path.resolve(MemberDirectories.STATE_DIRECTORY), LocalMember.FILE_NAME));
                state.writeFile(LocalMember.FILE_NAME, MemberIdentity.replaceClusterId(content, clusterId));
            }
        }
    }

    /** Adds each member in {@code dataDirectory} that has joined a group, and reports those of the manifest that are missing. */
    private List<String> addProcessDirectory(Path dataDirectory) throws IOException {
        Set<Path> directories = new TreeSet<>();
        for (Path directory : MemberDirectories.listDirectories(dataDirectory)) {
            MemberIdentity member = MemberDirectories.readMember(directory);
            if (member != null) {
                directories.add(directory);
                directories.addAll(listExpectedDirectories(dataDirectory, directory, member.nodeId()));
            }
        }
        List<String> problems = new ArrayList<>();
        for (Path directory : directories.isEmpty() ? Set.of(dataDirectory) : directories) {
            processDirectoriesByMemberDirectory.put(directory, dataDirectory);
            problems.addAll(addDirectory(directory));
        }
        return problems;
    }

    /** Returns the directories of the manifest's members of the process that has {@code nodeId} in {@code directory}. */
    private List<Path> listExpectedDirectories(Path dataDirectory, Path directory, String nodeId) {
        String processId = directory.equals(dataDirectory) ? nodeId : MemberIds.guessProcessId(nodeId);
        return IntStream.range(0, StorageProcessSettings.MAX_MEMBER_COUNT)
                .filter(index -> manifest.findStorageCopy(MemberIds.formatNodeId(processId, index))
                        .isPresent())
                .mapToObj(index -> MemberDirectories.getDirectory(dataDirectory, index))
                .toList();
    }

    private List<String> addDirectory(Path directory) throws IOException {
        MemberIdentity member = MemberDirectories.readMember(directory);
        if (member == null) {
            return List.of((Files.exists(directory)
                            ? directory.resolve(MemberDirectories.STATE_DIRECTORY, LocalMember.FILE_NAME)
                            : directory)
                    + " is missing");
        }
        BackupManifest.StorageCopy copy =
                manifest.findStorageCopy(member.nodeId()).orElse(null);
        if (copy == null) {
            return List.of(directory + " belongs to nodeId=" + member.nodeId() + ", which is not in the manifest");
        } else if (member.clusterId() != copy.member().clusterId()) {
            rewrittenMembers.put(directory, member);
            return List.of();
        }
        pendingMembers.put(directory, member);
        try (DataDirectory _ = DataDirectory.lockDirectory(directory)) {
            return FileChecksums.listDifferences(directory, copy.files());
        }
    }

    private static void requireNoProblem(String summary, List<String> problems) throws IOException {
        if (!problems.isEmpty()) {
            throw new IOException("the restore is refused, because " + summary + ":"
                    + problems.stream()
                            .limit(MAX_LISTED_PROBLEM_COUNT)
                            .map(problem -> "\n  " + problem)
                            .collect(Collectors.joining())
                    + (problems.size() > MAX_LISTED_PROBLEM_COUNT
                            ? "\n  and " + (problems.size() - MAX_LISTED_PROBLEM_COUNT) + " more"
                            : ""));
        }
    }
}
