package io.shardgate.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The handshake sends these enums as ordinals, which every release must read alike. */
class HandshakeCodesTest {
    @Test
    void keepsTheOrderOfStatusesAndRoles() {
        assertThat(Handshake.Status.values())
                .extracting(Enum::name)
                .startsWith(
                        "ACCEPTED",
                        "UNSUPPORTED_VERSION",
                        "ROLE_REFUSED",
                        "SECRET_REQUIRED",
                        "SECRET_NOT_CONFIGURED",
                        "SECRET_MISMATCH",
                        "OTHER_SERVICE",
                        "OTHER_NODE",
                        "OTHER_CLUSTER",
                        "OTHER_COORDINATORS");
        assertThat(ConnectionRole.values()).startsWith(ConnectionRole.PROCESS, ConnectionRole.ADMINISTRATOR);
    }
}
