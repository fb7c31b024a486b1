package io.shardgate.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class BackgroundAffinityTest {
    @Test
    void copyOnAnIdleHostDoesNotConfineItself() {
        ConfinementPolicy policy = new ConfinementPolicy();
        assertThat(policy.updateConfinement(0.1, 0.1, false)).isFalse();
        assertThat(policy.updateConfinement(0.9, 1, true)).isFalse();
    }

    @Test
    void copyOnABusyHostIsConfinedUntilTheHostIsIdleOrOverloaded() {
        ConfinementPolicy policy = new ConfinementPolicy();
        assertThat(policy.updateConfinement(0.5, 0.5, false)).isTrue();
        assertThat(policy.updateConfinement(0.9, 1, true)).isTrue();
        assertThat(policy.updateConfinement(0.2, 1, true)).isFalse();
        assertThat(policy.updateConfinement(1, 1, false)).isTrue();
        assertThat(policy.updateConfinement(1, 4, true)).isFalse();
    }

    @Test
    void backgroundCoresAreTheLastEighthAndNeverEmpty() {
        assertThat(ConfinementPolicy.selectCores(createCores(0b100))).isEqualTo(createCores(0b100));
        assertThat(ConfinementPolicy.selectCores(createCores(0xff00))).isEqualTo(createCores(0x8000));
        assertThat(ConfinementPolicy.selectCores(createCores(0x5555_5555))).isEqualTo(createCores(0x5000_0000));
    }

    @Test
    void utilizationCoversOnlyTheGivenCores() {
        CoreTimes start = CoreTimes.parseTimes(
                List.of("cpu  9 9", "cpu0 0 0 0 0 0 0 0 0 0 0", "cpu1 5 0 0 5 0 0 0 0 0 0", "intr 1"));
        CoreTimes end = CoreTimes.parseTimes(List.of("cpu0 100 0 0 0 0 0 0 0 0 0", "cpu1 25 0 5 70 10 0 0 0 0 0"));
        assertThat(end.computeBusyFraction(start, createCores(0b10))).isEqualTo(0.25);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void onlyBackgroundThreadsAreConfinedAndLaterReleased() throws Exception {
        BitSet cores = ThreadAffinity.getAffinity(0);
        BackgroundAffinity affinity = new BackgroundAffinity();
        try (ExecutorService pool = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("background-test").factory())) {
            long threadId = Long.parseLong(pool.submit(() -> String.valueOf(
                            Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName()))
                    .get());
            // The first interval includes all earlier CPU time of the threads, which can count as a copy.
            affinity.updateThreads(cores, 0, 0);
            assertThat(new Deadline(Duration.ofSeconds(60)).waitUntil(() -> {
                        try {
                            affinity.updateThreads(cores, 1, 1);
                        } catch (IOException e) {
                            throw new UncheckedIOException(e);
                        }
                        return ThreadAffinity.getAffinity(threadId).equals(ConfinementPolicy.selectCores(cores));
                    }))
                    .isTrue();
            assertThat(ThreadAffinity.getAffinity(0)).isEqualTo(cores);

            affinity.updateThreads(cores, 0, 0);
            assertThat(ThreadAffinity.getAffinity(threadId)).isEqualTo(cores);
        }
    }

    private static BitSet createCores(long mask) {
        return BitSet.valueOf(new long[] {mask});
    }
}
