package io.shardgate.router.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SocketBacklogTest {
    private final SocketBacklog backlog = new SocketBacklog();

    @Test
    void inputIsNewOnlyAfterTheSocketAndTheQueueWereEmpty() {
        backlog.recordRead(100, false, false, 1);
        backlog.recordRead(100, true, false, 2);
        backlog.recordRead(100, true, true, 3);
        assertThat(backlog.getEarliestArrivalNanos()).isEqualTo(1);

        backlog.recordRead(100, false, false, 4);
        assertThat(backlog.getEarliestArrivalNanos()).isEqualTo(4);
    }

    @Test
    void ageOfAContinuousStreamIsBounded() {
        for (long nowNanos = 1; nowNanos <= 1_000; nowNanos++) {
            backlog.recordRead(1 << 20, false, false, nowNanos);
        }
        assertThat(1_000 - backlog.getEarliestArrivalNanos()).isBetween(8L, 16L);
    }
}
