package io.shardgate.server;

import io.shardgate.core.disk.CorruptionException;
import io.shardgate.core.file.DurableFiles;
import io.shardgate.disk.file.StateFiles;
import io.shardgate.storage.state.LocalMember;
import io.shardgate.storage.state.MemberIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The directories of a storage process's members. The first member has the data directory itself, and member i has {@code members/i} in it. */
public final class MemberDirectories {
    public static final String STATE_DIRECTORY = "live/state";

    private MemberDirectories() {}

    public static Path getDirectory(Path dataDirectory, int memberIndex) {
        return memberIndex == 0 ? dataDirectory : dataDirectory.resolve("members/" + memberIndex);
    }

    /** Returns {@code dataDirectory} and the directories of further members that exist in it. */
    public static List<Path> listDirectories(Path dataDirectory) {
        return IntStream.range(0, StorageProcessSettings.MAX_MEMBER_COUNT)
                .mapToObj(index -> getDirectory(dataDirectory, index))
                .filter(directory -> directory.equals(dataDirectory) || Files.exists(directory))
                .toList();
    }

    /** Returns null for a directory that has never joined a group, as that of a spare. */
    public static @Nullable MemberIdentity readMember(Path directory) throws IOException {
        try {
            byte[] content = StateFiles.inspectFile(directory.resolve(STATE_DIRECTORY), LocalMember.FILE_NAME);
            MemberIdentity member = content == null ? null : MemberIdentity.decodeFile(content);
            return member == null || member.clusterId() == 0 ? null : member;
        } catch (CorruptionException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    /** Throws if a process with {@code memberCount} members would omit one with data, or have one on another volume. */
    static void checkDirectories(Path dataDirectory, int memberCount) throws IOException {
        List<Path> omittedDirectories = new ArrayList<>();
        int requiredCount = memberCount;
        for (int index = 1; index < StorageProcessSettings.MAX_MEMBER_COUNT; index++) {
            Path directory = getDirectory(dataDirectory, index);
            if (!Files.exists(directory)) {
                continue;
            }
            if (index < memberCount) {
                requireSameVolume(dataDirectory, directory);
            } else if (hasData(directory)) {
                omittedDirectories.add(directory);
                requiredCount = index + 1;
            }
        }
        if (!omittedDirectories.isEmpty()) {
            throw new IllegalArgumentException(
                    "--members is " + memberCount + ", but the members in " + omittedDirectories
                            + " have data. Start with --members " + requiredCount
                            + ". To remove a member, first remove its group or"
                            + " replace it, and delete its directory once 'status' advises that");
        }
    }

    private static void requireSameVolume(Path dataDirectory, Path directory) throws IOException {
        if (!Files.getAttribute(directory, "unix:dev").equals(Files.getAttribute(dataDirectory, "unix:dev"))) {
            throw new IllegalArgumentException("directory=" + directory + " is not on the volume of dataDirectory="
                    + dataDirectory + "; run one storage process for each volume");
        }
    }

    /** A member that is blank after damage may have the last copy of a shard in its quarantine. */
    private static boolean hasData(Path directory) throws IOException {
        Path storeDirectory = directory.resolve("live/stores");
        return (Files.exists(storeDirectory)
                        && !DurableFiles.listDirectory(storeDirectory).isEmpty())
                || DurableFiles.listDirectory(directory).stream()
                        .anyMatch(path -> String.valueOf(path.getFileName()).startsWith("quarantine-"))
                || readMember(directory) != null;
    }
}
