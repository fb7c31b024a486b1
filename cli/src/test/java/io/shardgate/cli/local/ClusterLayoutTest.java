package io.shardgate.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class ClusterLayoutTest {
    @Test
    void assignsRegionsAndZonesInTurn() {
        ClusterLayout layout = new ClusterLayout(
                2, 2, 4, 7400, new LocalPlacement(3, List.of("a", "b", "c"), List.of("eu", "us")), List.of());
        assertThat(layout.listNodes())
                .extracting(node -> node.id() + " " + node.location().formatName())
                .containsExactly(
                        "router-0 eu/a",
                        "router-1 us/a",
                        "coordinator-0 eu/a",
                        "coordinator-1 us/a",
                        "coordinator-2 eu/b",
                        "storage-0-0 eu/a",
                        "storage-0-1 eu/b",
                        "storage-0-2 eu/c",
                        "storage-1-0 us/a",
                        "storage-1-1 us/b",
                        "storage-1-2 us/c",
                        "spare-0 eu/a",
                        "spare-1 us/a",
                        "spare-2 eu/b");
        assertThat(parseLayout(JsonMapper.shared().writeValueAsString(layout))).isEqualTo(layout);
    }

    @Test
    void readsALayoutWithoutPlacement() {
        assertThat(parseLayout("{\"groupCount\":2,\"routerCount\":1,\"shardCount\":16,\"basePort\":7400}"))
                .isEqualTo(new ClusterLayout(2, 1, 16, 7400));
    }

    private static ClusterLayout parseLayout(String json) {
        return JsonMapper.shared().readValue(json, ClusterLayout.class);
    }
}
