package io.shardgate.router.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QueuedInputArrivalsTest {
    @Test
    void readingAheadDoesNotMakeQueuedInputYounger() {
        QueuedInputArrivals arrivals = new QueuedInputArrivals();
        arrivals.recordInput(0, 0, 1);
        arrivals.recordInput(100, 10, 1);
        arrivals.recordInput(200, 20, 2);
        arrivals.recordInput(300, 30, 3);

        assertThat(arrivals.findArrivalNanos(200)).isEqualTo(1);
        assertThat(arrivals.findArrivalNanos(201)).isEqualTo(2);

        arrivals.recordInput(400, 400, 4);
        assertThat(arrivals.findArrivalNanos(401)).isEqualTo(4);
    }
}
