package io.shardgate.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.core.topology.CoordinatorAddresses;
import java.util.List;
import org.junit.jupiter.api.Test;

class CoordinatorDirectoryTest {
    private final CoordinatorDirectory directory = CoordinatorDirectory.createInMemory(List.of("a", "b", "c"));

    @Test
    void followsOnlyConfirmedReplacements() throws HandshakeException {
        directory.acceptCoordinator("b", new CoordinatorAddresses(List.of("d", "b", "c"), List.of("a"), false));
        assertThat(directory.getAddresses()).containsExactly("a", "b", "c");

        directory.acceptCoordinator("c", new CoordinatorAddresses(List.of("d", "e", "c"), List.of("a", "b"), true));
        assertThat(directory.getAddresses()).containsExactly("c", "d", "e");
    }

    @Test
    void refusesACopyAtRetiredAddresses() throws HandshakeException {
        assertThatThrownBy(() -> directory.acceptCoordinator("a", createInitialList("a", "x", "y")))
                .hasMessageContaining("copy");

        directory.acceptCoordinator("a", createInitialList("a", "b", "c"));
        assertThatThrownBy(() -> directory.acceptCoordinator("a", createInitialList("a", "b", "y")))
                .hasMessageContaining("copy");
        assertThat(directory.getAddresses()).containsExactly("a", "b", "c");
    }

    @Test
    void keepsAliases() throws HandshakeException {
        directory.acceptCoordinator("a", createInitialList("1", "2", "3"));
        assertThat(directory.getAddresses()).containsExactly("a", "b", "c");

        directory.acceptCoordinator("b", new CoordinatorAddresses(List.of("4", "2", "3"), List.of("1"), true));
        assertThat(directory.getAddresses()).contains("b", "c", "4");
    }

    private static CoordinatorAddresses createInitialList(String... addresses) {
        return new CoordinatorAddresses(List.of(addresses), List.of(), true);
    }
}
