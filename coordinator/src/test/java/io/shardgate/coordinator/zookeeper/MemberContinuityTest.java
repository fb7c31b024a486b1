package io.shardgate.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.coordinator.metadata.FormatRecord;
import io.shardgate.coordinator.metadata.MetadataStore;
import io.shardgate.coordinator.metadata.StoredMetadata;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.file.ContinuityDirectory;
import io.shardgate.core.file.DurableFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.apache.curator.framework.CuratorFramework;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MemberContinuityTest extends EnsembleTestBase {
    @ParameterizedTest
    @CsvSource({"4,false,true", "4,true,false", "3,false,false"})
    void restartContinuesTheEpochOnlyOnAProvenDisk(int formatLevel, boolean isDiskOld, boolean isContinued)
            throws Exception {
        ZooKeeperSettings settings = startMember(0, 1, null, null).settings;
        storeFormatLevel(settings, formatLevel);
        Map<Path, byte[]> oldContentsByFile = new HashMap<>();
        for (Path file : DurableFiles.listDirectory(
                EnsembleFile.getDirectory(settings.dataDirectory()).resolve("version-2"))) {
            if (!file.toString().endsWith(".tmp")) {
                oldContentsByFile.put(file, Files.readAllBytes(file));
            }
        }
        writeEntries(1, Map.of("key", "value"));
        TestCandidate former = awaitElected(1);
        stopCandidate(former);
        if (isDiskOld) {
            for (Map.Entry<Path, byte[]> file : oldContentsByFile.entrySet()) {
                Files.write(file.getKey(), file.getValue());
            }
        }

        startCandidate(settings);

        TestCandidate restarted = awaitElected(1);
        assertThat(restarted.metadataEpoch == former.metadataEpoch).isEqualTo(isContinued);
        if (isContinued) {
            assertThat(restarted.uptimeId).isNotEqualTo(former.uptimeId);
        }
    }

    /** A process on another host cannot delete the record that it outdates, so the operator must. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnToAFormerDirectoryStartsANewEpoch(boolean isOnOtherHost) throws Exception {
        ZooKeeperSettings settings = startOnHost("first").settings;
        storeFormatLevel(settings, FormatLevels.COORDINATOR_CONTINUITY);
        writeEntries(1, Map.of("key", "value"));
        TestCandidate former = awaitElected(1);
        stopCandidate(former);
        TestCandidate moved = startOnHost(isOnOtherHost ? "second" : "first");
        writeEntries(1, Map.of("key", "later value"));
        stopCandidate(moved);
        if (isOnOtherHost) {
            for (Path record :
                    DurableFiles.listDirectory(settings.continuityDirectory().path())) {
                Files.delete(record);
            }
        }

        startCandidate(settings);

        assertThat(awaitElected(1).metadataEpoch).isNotEqualTo(former.metadataEpoch);
    }

    private TestCandidate startOnHost(String hostName) {
        ZooKeeperSettings defaults = createSettings(0, 1, null, null, null);
        return startCandidate(new ZooKeeperSettings(
                defaults.dataDirectory(),
                defaults.listenHost(),
                defaults.listenPort(),
                defaults.advertisedAddress(),
                defaults.coordinatorAddresses(),
                null,
                null,
                null,
                new ContinuityDirectory(defaults.dataDirectory().resolveSibling(hostName))));
    }

    private void storeFormatLevel(ZooKeeperSettings settings, int formatLevel) throws Exception {
        awaitElected(1);
        try (CuratorFramework client = ZooKeeperClients.createClient(settings)) {
            client.start();
            client.create()
                    .forPath(
                            FencedSession.METADATA_PATH + "/" + MetadataStore.FORMAT_KEY,
                            StoredMetadata.encodeEntry(new FormatRecord(formatLevel), formatLevel));
        }
    }
}
