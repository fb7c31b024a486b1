package io.shardgate.cli.local;

import static io.shardgate.cli.text.Units.GIBIBYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.cli.process.JvmOptions;
import io.shardgate.cli.process.Machine;
import io.shardgate.cli.process.Role;
import org.junit.jupiter.api.Test;

class ClusterSizingTest {
    private static final Machine LARGE_MACHINE = new Machine(32, 128 * GIBIBYTE, 120 * GIBIBYTE);
    private static final Machine SMALL_MACHINE = new Machine(2, 4 * GIBIBYTE, 3 * GIBIBYTE);
    private static final ClusterLayout DEFAULT_LAYOUT = new ClusterLayout(2, 1, 16, 7400);
    private static final ClusterLayout FLEET_LAYOUT = new ClusterLayout(64, 200, 512, 7400);

    @Test
    void fitsFleetInLargeMachine() {
        ClusterSizing sizing = ClusterSizing.computeSizing(FLEET_LAYOUT, LARGE_MACHINE, null);
        assertThat(FLEET_LAYOUT.listNodes()).hasSize(395);
        assertThat(sumMemoryBytes(FLEET_LAYOUT, sizing)).isLessThanOrEqualTo(90 * GIBIBYTE);
        assertThat(JvmOptions.listServerOptions(Role.STORAGE, sizing.getResources(Role.STORAGE, 1)))
                .contains("-XX:+UseSerialGC")
                .doesNotContain("-XX:+AlwaysPreTouch");
    }

    @Test
    void selectsLowPauseCollectorForFewGroupsOnLargeMachine() {
        ClusterSizing sizing = ClusterSizing.computeSizing(DEFAULT_LAYOUT, LARGE_MACHINE, null);
        assertThat(JvmOptions.listServerOptions(Role.STORAGE, sizing.getResources(Role.STORAGE, 1)))
                .contains("-XX:+UseZGC", "-XX:-UseFastJNIAccessors", "-Xms672m", "-Xmx672m");
    }

    @Test
    void selectsLowPauseCollectorForRoutersUnlessStorageNodesWouldLoseIt() {
        ClusterSizing sizing = ClusterSizing.computeSizing(DEFAULT_LAYOUT, LARGE_MACHINE, 8 * GIBIBYTE);
        assertThat(sizing.getResources(Role.ROUTER, 1).usesLowPauseCollector()).isTrue();
        assertThat(sizing.getResources(Role.STORAGE, 1).usesLowPauseCollector()).isTrue();
        assertThat(sumMemoryBytes(DEFAULT_LAYOUT, sizing)).isLessThanOrEqualTo(8 * GIBIBYTE);

        ClusterLayout manyRouters = new ClusterLayout(2, 6, 16, 7400);
        sizing = ClusterSizing.computeSizing(manyRouters, LARGE_MACHINE, 8 * GIBIBYTE);
        assertThat(sizing.getResources(Role.ROUTER, 1).usesLowPauseCollector()).isFalse();
        assertThat(sizing.getResources(Role.STORAGE, 1).usesLowPauseCollector()).isTrue();
    }

    @Test
    void fitsDefaultClusterInSmallMachine() {
        ClusterSizing sizing = ClusterSizing.computeSizing(DEFAULT_LAYOUT, SMALL_MACHINE, null);
        assertThat(sumMemoryBytes(DEFAULT_LAYOUT, sizing)).isLessThanOrEqualTo(SMALL_MACHINE.availableMemoryBytes());
    }

    @Test
    void omitsTheOptimizingCompilerBeyondSixProcessesPerCore() {
        Machine oneCore = new Machine(1, 16 * GIBIBYTE, 15 * GIBIBYTE);
        Machine twoCores = new Machine(2, 16 * GIBIBYTE, 15 * GIBIBYTE);
        assertThat(DEFAULT_LAYOUT.listNodes()).hasSize(10);
        assertThat(ClusterSizing.computeSizing(DEFAULT_LAYOUT, oneCore, null).isOversubscribed())
                .isTrue();
        assertThat(ClusterSizing.computeSizing(DEFAULT_LAYOUT, twoCores, null).isOversubscribed())
                .isFalse();
    }

    @Test
    void rejectsFleetOnSmallMachine() {
        assertThatThrownBy(() -> ClusterSizing.computeSizing(FLEET_LAYOUT, SMALL_MACHINE, null))
                .hasMessageContainingAll("too small", "395 processes", "3.0 GiB");
    }

    @Test
    void dividesRequestedMemory() {
        ClusterSizing sizing = ClusterSizing.computeSizing(DEFAULT_LAYOUT, LARGE_MACHINE, 100 * GIBIBYTE);
        assertThat(sumMemoryBytes(DEFAULT_LAYOUT, sizing)).isBetween(99 * GIBIBYTE, 100 * GIBIBYTE);
        assertThatThrownBy(() -> ClusterSizing.computeSizing(DEFAULT_LAYOUT, LARGE_MACHINE, GIBIBYTE))
                .hasMessageContaining("--memory is 1.0 GiB");
    }

    private static long sumMemoryBytes(ClusterLayout layout, ClusterSizing sizing) {
        return layout.listNodes().stream()
                .mapToLong(node -> sizing.getResources(node.role(), 1).memoryBytes())
                .sum();
    }
}
