package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.simulator.cluster.StorageHost;
import java.util.List;

/** Another program on the volumes of group 0. */
final class FullVolumes {
    /** A volume of this size is full below 100,000 available bytes, and a follower stops at half of that. */
    private static final long VOLUME_BYTES = 8_000_000;

    private static final int STEP_MILLIS = 200;

    private FullVolumes() {}

    /** Lowers the free space for 50 s, whenever the deletion of {@code absentKey} of group 0 succeeds, and returns the last value. */
    static long fillUntilDeletionsAreRefused(Scenario scenario, String absentKey) {
        long freeBytes = 500_000;
        for (int elapsedMillis = 0; elapsedMillis < 50_000; elapsedMillis += STEP_MILLIS) {
            freeBytes -= scenario.runCommand("DEL", absentKey).isError() ? 0 : 5_000;
            keepFreeBytes(scenario, freeBytes, STEP_MILLIS);
        }
        assertThat(scenario.runCommand("DEL", absentKey).getText()).startsWith("NOSPACE");
        return freeBytes;
    }

    /** Takes the space that the members free during {@code durationMillis}. */
    static void keepFreeBytes(Scenario scenario, long freeBytes, int durationMillis) {
        keepFreeBytes(scenario, scenario.cluster.getGroupHosts(0), freeBytes, durationMillis);
    }

    static void keepFreeBytes(Scenario scenario, List<StorageHost> hosts, long freeBytes, int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += STEP_MILLIS) {
            for (StorageHost host : hosts) {
                host.setVolumeBytes(VOLUME_BYTES);
                host.setForeignBytes(VOLUME_BYTES - freeBytes - host.getImage().getUsedBytes());
            }
            scenario.runForMillis(STEP_MILLIS);
        }
    }
}
