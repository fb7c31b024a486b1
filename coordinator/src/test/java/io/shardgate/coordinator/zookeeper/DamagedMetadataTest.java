package io.shardgate.coordinator.zookeeper;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member whose files are damaged, or belong to another cluster, must not change what the ensemble holds. */
@Tag("slow")
class DamagedMetadataTest extends EnsembleTestBase {
    private static final String NEW_VALUE = "the newest value";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberWithGapBetweenLogsIsRestored(boolean startsNewEpoch) throws Exception {
        List<TestCandidate> members = startEnsemble(null, null);
        writeEntries(3, Map.of("term", "old"));
        writeEntries(3, Map.of("term", NEW_VALUE));
        ZooKeeperSettings damaged = members.getFirst().settings;
        restartMembers(startsNewEpoch ? members.reversed() : members.subList(0, 1));
        writeEntries(3, Map.of("other", "1"));
        stopCandidate(running.getLast());
        damageEndMarker(damaged);

        startCandidate(damaged);

        awaitElected(3);
        assertThat(readLocalEntry(damaged, "term")).isEqualTo(NEW_VALUE);
    }

    @Test
    void memberWithDamagedLogEndFormsNoQuorumWithAnOutdatedMember() throws Exception {
        List<TestCandidate> members = startEnsemble(null, null);
        writeEntries(3, Map.of("term", "old"));
        stopCandidate(members.get(0));
        writeEntries(2, Map.of("term", NEW_VALUE));
        stopCandidate(members.get(1));
        stopCandidate(members.get(2));
        damageEndMarker(members.get(1).settings);

        startCandidate(members.get(0).settings);
        startCandidate(members.get(1).settings);

        assertNobodyIsElected();
        startCandidate(members.get(2).settings);
        assertThat(awaitElected(3).contentsAtElection).isEqualTo(Map.of("term", NEW_VALUE));
    }

    @Test
    void memberWithDirectoryOfEarlierInstallationRefusesToStart() throws Exception {
        ZooKeeperSettings foreign = startEnsemble(null, null).getFirst().settings;
        writeEntries(3, Map.of("cluster", "earlier"));
        restartMembers(running);
        awaitElected(3);
        List.copyOf(running).forEach(this::stopCandidate);
        List<TestCandidate> members = startEnsemble(null, null);
        writeEntries(3, Map.of("cluster", "current"));
        members.forEach(this::stopCandidate);

        TestCandidate refused = startCandidate(foreign);
        startCandidate(members.get(1).settings);
        assertNobodyIsElected();
        startCandidate(members.get(2).settings);

        createAwait().until(() -> refused.failure != null);
        assertThat(refused.failure)
                .hasMessageContainingAll(foreign.dataDirectory().toString(), "another cluster");
        stopCandidate(refused);
        assertThat(awaitElected(2).contentsAtElection).isEqualTo(Map.of("cluster", "current"));
    }

    @Test
    void memberWhoseEpochFileMissedAPowerLossKeepsItsData() throws Exception {
        ZooKeeperSettings settings = startMember(0, 1, null, null).settings;
        writeEntries(1, Map.of("term", NEW_VALUE));
        Path epochFile = getDatabaseDirectory(settings).resolve("currentEpoch");
        String formerEpoch = Files.readString(epochFile);
        restartMembers(running);
        stopCandidate(awaitElected(1));
        Files.writeString(epochFile, formerEpoch);

        startCandidate(settings);

        assertThat(awaitElected(1).contentsAtElection).isEqualTo(Map.of("term", NEW_VALUE));
    }

    private void restartMembers(List<TestCandidate> members) {
        List<TestCandidate> restarted = List.copyOf(members);
        restarted.parallelStream().forEach(TestCandidate::close);
        running.removeAll(restarted);
        restarted.forEach(member -> startCandidate(member.settings));
    }

    private static Path getDatabaseDirectory(ZooKeeperSettings settings) {
        return settings.dataDirectory().resolve("zookeeper/version-2");
    }

    /**
     * Flips a bit in the last byte of the first record that holds {@link #NEW_VALUE}, which ZooKeeper takes for the end of
     * the log. After a header of 16 bytes, a record is a checksum of 8 bytes, a length, the transaction and that byte.
     */
    private static void damageEndMarker(ZooKeeperSettings settings) throws IOException {
        try (var logFiles = Files.newDirectoryStream(getDatabaseDirectory(settings), "log.*")) {
            for (Path logFile : logFiles) {
                byte[] content = Files.readAllBytes(logFile);
                int valueOffset = new String(content, ISO_8859_1).indexOf(NEW_VALUE);
                if (valueOffset >= 0) {
                    int recordEnd = 16;
                    while (recordEnd <= valueOffset) {
                        recordEnd += 13 + ByteBuffer.wrap(content).getInt(recordEnd + 8);
                    }
                    content[recordEnd - 1] ^= 1;
                    Files.write(logFile, content);
                    return;
                }
            }
        }
        throw new AssertionError("no log of " + settings + " holds value=" + NEW_VALUE);
    }
}
