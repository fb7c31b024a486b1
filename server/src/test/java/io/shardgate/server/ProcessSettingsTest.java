package io.shardgate.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.coordinator.runtime.PlacementSettings;
import io.shardgate.core.file.ContinuityDirectory;
import io.shardgate.core.topology.Location;
import io.shardgate.storage.runtime.StorageSettings;
import io.shardgate.transport.HostPort;
import io.shardgate.transport.IoBackend;
import io.shardgate.transport.security.Secret;
import io.shardgate.transport.security.SecuritySettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only builds settings; nothing listens or connects. */
class ProcessSettingsTest {
    private static final Path DIRECTORY = Path.of("data");
    private static final Duration DURATION = Duration.ofSeconds(1);
    private static final SecuritySettings CLUSTER_SECRET_ONLY =
            new SecuritySettings(null, null, new Secret("cluster", "test"), null);

    private static ProcessSettings createSettings(
            String listen, String advertise, SecuritySettings security, long memoryBytes) {
        return new ProcessSettings(
                "node",
                HostPort.parseAddress(listen),
                HostPort.parseAddress(advertise),
                List.of("127.0.0.1:7000"),
                memoryBytes,
                security,
                IoBackend.NIO,
                Duration.ZERO,
                Location.UNKNOWN,
                false,
                ContinuityDirectory.DEFAULT);
    }

    private static ProcessSettings createSettings(String listen, SecuritySettings security) {
        return createSettings(listen, "192.0.2.1:7100", security, 1L << 30);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.0.0.0:7100", "[::]:7100", "192.0.2.1:7100"})
    void requiresSecretsOfRoleOnOtherAddresses(String listen) {
        ProcessSettings open = createSettings(listen, SecuritySettings.NONE);
        assertThatThrownBy(() -> new StorageProcessSettings(open, DIRECTORY, DURATION, false))
                .hasMessageContaining("cluster secret");
        assertThatThrownBy(() -> new RouterProcessSettings(open, 1, DURATION, false))
                .hasMessageContaining("cluster secret");
        assertThatThrownBy(() -> new CoordinatorProcessSettings(open, DIRECTORY, null, PlacementSettings.DEFAULT))
                .hasMessageContaining("cluster secret");

        ProcessSettings partial = createSettings(listen, CLUSTER_SECRET_ONLY);
        assertThat(new StorageProcessSettings(partial, DIRECTORY, DURATION, false)
                        .createStorageSettings(0)
                        .address())
                .isEqualTo("192.0.2.1:7100");
        assertThatThrownBy(() -> new RouterProcessSettings(partial, 1, DURATION, false))
                .hasMessageContaining("client password");
        assertThatThrownBy(() -> new CoordinatorProcessSettings(partial, DIRECTORY, null, PlacementSettings.DEFAULT))
                .hasMessageContaining("administrator secret");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.0.0.0:7100", "[::]:7100"})
    void refusesWildcardAsAdvertisedAddress(String address) {
        ProcessSettings settings = createSettings(address, address, CLUSTER_SECRET_ONLY, 1L << 30);
        assertThatThrownBy(() -> new StorageProcessSettings(settings, DIRECTORY, DURATION, false))
                .hasMessageContaining("wildcard");
    }

    @Test
    void refusesCoordinatorWithOneOfItsSecrets() {
        assertThatThrownBy(() -> new CoordinatorProcessSettings(
                        createSettings("127.0.0.1:7100", CLUSTER_SECRET_ONLY),
                        DIRECTORY,
                        null,
                        PlacementSettings.DEFAULT))
                .hasMessageContaining("or neither");
    }

    @ParameterizedTest
    @ValueSource(longs = {ProcessSettings.MINIMUM_MEMORY_BYTES, 1L << 30, 256L << 30})
    void keepsHeapAndCachesWithinMemory(long memoryBytes) {
        StorageProcessSettings settings = new StorageProcessSettings(
                createSettings("127.0.0.1:7100", "127.0.0.1:7100", SecuritySettings.NONE, memoryBytes),
                DIRECTORY,
                DURATION,
                false);
        StorageSettings storage = settings.createStorageSettings(0);
        long heapBytes = StorageProcessSettings.computeHeapBytes(memoryBytes);
        assertThat(storage.tailBytes() + storage.logCacheBytes()).isLessThan(heapBytes / 4);
        assertThat(heapBytes + storage.rowCacheBytes() + settings.getDiskMemoryBytes())
                .isBetween(memoryBytes * 6 / 10, memoryBytes);
        assertThat(storage.pinnedLogBytes()).isGreaterThan(storage.retainedLogBytes());
    }

    /** {@code overheadMebibytes} is the most that a saturated node was measured to use outside its heap and caches. */
    @ParameterizedTest
    @CsvSource({"768, 264, 0.06", "1024, 400, 0.11", "1536, 400, 0.33", "2048, 400, 0.45", "24576, 400, 0.75"})
    void leavesOverheadAndGivesRestToRecordCache(long memoryMebibytes, long overheadMebibytes, double minCacheShare) {
        long memoryBytes = memoryMebibytes << 20;
        StorageProcessSettings settings = new StorageProcessSettings(
                createSettings("127.0.0.1:7100", "127.0.0.1:7100", SecuritySettings.NONE, memoryBytes),
                DIRECTORY,
                DURATION,
                false);
        long cacheBytes = settings.createStorageSettings(0).rowCacheBytes();

        assertThat(StorageProcessSettings.computeHeapBytes(memoryBytes) + settings.getDiskMemoryBytes() + cacheBytes)
                .isLessThanOrEqualTo(memoryBytes - (overheadMebibytes << 20));
        assertThat((double) cacheBytes / memoryBytes).isGreaterThan(minCacheShare);
    }
}
