package io.shardgate.storage.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.disk.CheckpointCopy;
import io.shardgate.core.disk.Disk;
import io.shardgate.core.disk.VolumeSpace;
import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.core.topology.SpaceLevel;
import io.shardgate.testing.FakeEnvironment;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Two members on a volume with 10 GB of free space. */
class SpaceGuardSharingTest {
    private static final long SIX_GIGABYTES = 6_000_000_000L;

    private final CheckpointCopy runningCopy = createStub(
            CheckpointCopy.class,
            Map.of("getState", CheckpointCopy.State.RUNNING, "getCopiedBytes", 0L, "equals", false));
    private final Disk disk = createStub(
            Disk.class,
            Map.of("getVolumeSpace", new VolumeSpace(10_000_000_000L, 20_000_000_000L), "startCopy", runningCopy));
    private final List<SpaceGuard> guards = ProcessShare.createShares("storage", 2).stream()
            .map(share -> new SpaceGuard(new FakeEnvironment(1), disk, share))
            .toList();

    @Test
    void copyWaitsForTheSpaceThatAnotherMemberHasClaimed() {
        CheckpointLocation checkpoint = new CheckpointLocation("source:1", "1", 1, SIX_GIGABYTES, "source");

        assertThat(guards.getFirst().startCopy(checkpoint, 0, null).getState()).isEqualTo(CheckpointCopy.State.RUNNING);
        assertThat(guards.getLast().startCopy(checkpoint, 0, null).getState()).isEqualTo(CheckpointCopy.State.FAILED);
    }

    @Test
    void unappliedWritesOfBothMembersFillTheVolume() {
        guards.getFirst().updateLevel(SIX_GIGABYTES);
        guards.getLast().updateLevel(SIX_GIGABYTES);
        assertThat(guards).extracting(SpaceGuard::getLevel).containsExactly(SpaceLevel.NORMAL, SpaceLevel.FULL);

        guards.getFirst().updateLevel(0);
        guards.getLast().updateLevel(SIX_GIGABYTES);
        assertThat(guards.getLast().getLevel()).isEqualTo(SpaceLevel.NORMAL);
    }

    private static <T> T createStub(Class<T> type, Map<String, Object> resultsByMethodName) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, _) -> resultsByMethodName.get(method.getName())));
    }
}
