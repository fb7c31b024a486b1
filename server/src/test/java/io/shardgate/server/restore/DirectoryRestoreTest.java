package io.shardgate.server.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.core.file.DurableFiles;
import io.shardgate.server.MemberDirectories;
import io.shardgate.storage.state.MemberIdentity;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Inspects and restores the directories of a stopped cluster with two groups. */
class DirectoryRestoreTest {
    private static final long NEW_CLUSTER_ID = 7;

    @TempDir
    Path directory;

    private Path dataRoot;
    private Path nodeDirectory;
    private BackupManifest manifest;

    @BeforeEach
    void inspectBackup() throws IOException {
        dataRoot = directory.resolve("data");
        nodeDirectory = dataRoot.resolve("storage-0-0");
        extractFixture("format-1", directory);
        manifest = BackupInspector.inspectPath(dataRoot);
    }

    private static void extractFixture(String format, Path outputDirectory) throws IOException {
        try (FileSystem archive = FileSystems.newFileSystem(Path.of("../fixtures", format, "stopped.zip"));
                Stream<Path> paths = Files.walk(archive.getPath("data"))) {
            for (Path path : paths.toList()) {
                Files.copy(path, outputDirectory.resolve(path.toString()));
            }
        }
    }

    @Test
    void missingLastSegmentWithRecordsIsADefect(@TempDir Path copy) throws IOException {
        extractFixture("format-3", copy);
        Path node = copy.resolve("data/storage-0-0");
        Files.delete(node.resolve("live/log/000000000004.log"));
        assertThat(listDefects(node)).as("without the spare").isEmpty();

        Files.delete(node.resolve("live/log/000000000003.log"));

        assertThat(listDefects(node))
                .containsExactly("is damaged: the log segments after segment=live/log/000000000002.log are missing");
    }

    /** The saved group state precedes the last writes, so only the log's own files show their loss. */
    @ParameterizedTest
    @CsvSource({"true, is damaged: segment=live/log/000000000003.log", "false, lacks live/log/last-blocks"})
    void copyThatEndsEarlyIsADefect(boolean isSegmentTruncated, String expectedDefect, @TempDir Path copy)
            throws IOException {
        extractFixture("format-4", copy);
        Path node = copy.resolve("data/storage-0-0");
        assertThat(listDefects(node)).isEmpty();

        Files.delete(node.resolve("live/log/last-blocks"));
        if (isSegmentTruncated) {
            Path segment = node.resolve("live/log/000000000003.log");
            Files.write(segment, Arrays.copyOf(Files.readAllBytes(segment), (int) Files.size(segment) - 4096));
        }

        assertThat(listDefects(node)).singleElement().asString().startsWith(expectedDefect);
    }

    @Test
    void truncatedTableFileIsADefectAndATornManifestIsNone() throws IOException {
        Path store = nodeDirectory.resolve("live/stores/shard-2-move-0-revision-0");
        Files.write(store.resolve("MANIFEST-000005"), new byte[3], StandardOpenOption.APPEND);
        assertThat(listDefects(nodeDirectory)).isEmpty();

        Files.write(store.resolve("000008.sst"), new byte[100]);

        assertThat(listDefects(nodeDirectory)).singleElement().asString().contains("shardId=2: 000008.sst");
    }

    private static List<String> listDefects(Path node) throws IOException {
        return BackupInspector.inspectPath(node).storageNodes().getFirst().defects();
    }

    @Test
    void inspectionIsIndependentOfItsOrderAndChangesNoFile() throws IOException {
        List<BackupManifest> parts = new ArrayList<>();
        for (Path path : DurableFiles.listDirectory(dataRoot).reversed()) {
            BackupInspector.inspectPath(path).writeFile(directory.resolve("part"));
            parts.add(BackupInspector.inspectPath(directory.resolve("part")));
        }

        assertThat(BackupManifest.mergeManifests(parts)).isEqualTo(manifest);
        assertThat(BackupManifest.mergeManifests(parts).computeBackupId()).isEqualTo(manifest.computeBackupId());
        assertThat(BackupCompleteness.listProblems(manifest)).isEmpty();
        assertThat(ByteBuffer.wrap(Files.readAllBytes(nodeDirectory.resolve("live/state/member")))
                        .getInt(Integer.BYTES))
                .as("the format version of the member file")
                .isOne();
    }

    @Test
    void namesEachMissingAlteredAndAdditionalFile() throws IOException {
        Files.delete(nodeDirectory.resolve("live/state/group"));
        Files.writeString(nodeDirectory.resolve("live/log/000000000001.log"), "x", StandardOpenOption.WRITE);
        Files.createFile(nodeDirectory.resolve("live/log/000000000009.log"));

        assertThatThrownBy(() -> DirectoryRestore.verifyBackup(
                        manifest, List.of(nodeDirectory, directory.resolve("absent")), List.of(), true))
                .hasMessageContainingAll(
                        "state/group is missing",
                        "1.log was altered",
                        "9.log is not in the manifest",
                        "absent is missing");
    }

    @Test
    void refusesAnAlteredManifestAndAnyOtherFile() throws IOException {
        Path file = directory.resolve(BackupManifest.FILE_NAME);
        manifest.writeFile(file);
        String text = Files.readString(file);

        for (String content : List.of(
                text.replace("storage-1-2", "storage-1-3"),
                text.substring(0, 500),
                "",
                "[]",
                "{\"formatVersion\":1}")) {
            Files.writeString(file, content);
            assertThatThrownBy(() -> BackupManifest.readFile(file))
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining(file.toString());
        }
    }

    @Test
    void copiesWithoutTheEndOfTheirLogsNeedTheOperatorsConsent(@TempDir Path copy) throws IOException {
        assertThatThrownBy(() -> DirectoryRestore.verifyBackup(manifest, List.of(nodeDirectory), List.of(), false))
                .hasMessageContaining("group 0 was copied before release 0.2.0");

        extractFixture("format-3", copy);
        assertThat(BackupCompleteness.listProblemsAndUnprovenLogs(BackupInspector.inspectPath(copy.resolve("data"))))
                .isEmpty();
    }

    @Test
    void needsTwoDirectoriesOfEachGroupAndOneOfACoordinator() throws IOException {
        BackupManifest incomplete = new BackupManifest(manifest.storageNodes().subList(0, 4), manifest.coordinators());

        assertThat(BackupCompleteness.listProblems(new BackupManifest(
                        manifest.storageNodes().subList(1, 5),
                        List.of(manifest.coordinators().getLast()))))
                .isEmpty();
        assertThat(BackupCompleteness.listProblems(new BackupManifest(manifest.storageNodes(), List.of())))
                .singleElement()
                .asString()
                .contains("no coordinator");
        assertThatThrownBy(() -> DirectoryRestore.verifyBackup(incomplete, List.of(nodeDirectory), List.of(), false))
                .hasMessageContainingAll("storage-1-1 is missing", "storage-1-2 is missing");
        assertThat(DirectoryRestore.verifyBackup(incomplete, List.of(nodeDirectory), List.of(), true)
                        .createCommand()
                        .groupIds())
                .containsExactly(0);
    }

    /** The backup lacks storage-1-2, so it depends on storage-1-1. */
    @ParameterizedTest
    @CsvSource({
        "1, 0, false, has clusterId=",
        "0, -1, false, has term=",
        "0, 1, false, was copied later",
        "0, 0, true, is blank"
    })
    void refusesADirectoryOfAnotherClusterOrTime(
            long clusterIdOffset, long termOffset, boolean isBlank, String expectedProblem) {
        List<BackupManifest.StorageCopy> copies =
                new ArrayList<>(manifest.storageNodes().subList(0, 5));
        MemberIdentity member = copies.removeLast().member();
        copies.add(new BackupManifest.StorageCopy(
                new MemberIdentity(
                        member.nodeId(),
                        member.clusterId() + clusterIdOffset,
                        member.groupId(),
                        member.diskId(),
                        member.term() + termOffset,
                        isBlank),
                new TreeMap<>(),
                List.of()));

        assertThat(BackupCompleteness.listProblems(new BackupManifest(copies, manifest.coordinators())))
                .singleElement()
                .asString()
                .contains("storage-1-1 " + expectedProblem);
    }

    @ParameterizedTest
    @CsvSource({
        "/log/, lacks log segments",
        "000000000002.log, is damaged",
        ".sst, has a damaged store of shardId=",
        "/stores/shard-2-, lacks the store of shardId=2"
    })
    void twoCopiesWithoutLogSegmentsOrAStoreAreIncomplete(String deletedName, String expectedProblem)
            throws IOException {
        deleteFiles(nodeDirectory, deletedName);
        assertThat(BackupCompleteness.listProblems(BackupInspector.inspectPath(dataRoot)))
                .isEmpty();
        assertThat(BackupCompleteness.listDefects(BackupInspector.inspectPath(dataRoot)))
                .anyMatch(defect -> defect.startsWith("storage-0-0 " + expectedProblem));

        deleteFiles(dataRoot.resolve("storage-0-1"), deletedName);

        assertThat(BackupCompleteness.listProblems(BackupInspector.inspectPath(dataRoot)))
                .singleElement()
                .asString()
                .contains("storage-0-0 " + expectedProblem, "storage-0-1 " + expectedProblem);
    }

    private static void deleteFiles(Path parent, String namePart) throws IOException {
        try (Stream<Path> paths = Files.walk(parent)) {
            for (Path path : paths.filter(each -> Files.isRegularFile(each)
                            && parent.relativize(each).toString().contains(namePart))
                    .toList()) {
                Files.delete(path);
            }
        }
    }

    @Test
    void repetitionAcceptsOnlyTheClusterIdOfTheSameRestore() throws IOException {
        DirectoryRestore.verifyBackup(manifest, List.of(nodeDirectory), List.of(), true)
                .assignClusterId(NEW_CLUSTER_ID);
        Path secondDirectory = dataRoot.resolve("storage-1-0");
        DirectoryRestore repetition =
                DirectoryRestore.verifyBackup(manifest, List.of(nodeDirectory, secondDirectory), List.of(), true);

        assertThat(repetition.createCommand().groupIds()).containsExactly(1);
        assertThatThrownBy(() -> repetition.assignClusterId(NEW_CLUSTER_ID + 1))
                .hasMessageContaining(nodeDirectory + " has clusterId=7");
        repetition.assignClusterId(NEW_CLUSTER_ID);
        assertThat(MemberDirectories.readMember(secondDirectory).clusterId()).isEqualTo(NEW_CLUSTER_ID);
    }
}
