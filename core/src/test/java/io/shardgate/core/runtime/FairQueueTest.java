package io.shardgate.core.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FairQueueTest {
    private final FairQueue<String> queue = new FairQueue<>();

    @Test
    void servesANewFlowBeforeABacklog() {
        addRequests("job", 1, 1_000);
        removeRequests(10);
        addRequests("player", 2, 1);
        assertThat(removeRequests(2)).containsExactly("player", "job");
    }

    @Test
    void sharesByCostAndNotByRequestCount() {
        addRequests("large", 1, 5_000);
        addRequests("small", 2, 1_000);
        List<String> served = new ArrayList<>();
        for (int index = 0; index < 1_100; index++) {
            served.add(queue.removeNext(100));
            queue.chargeFlow(1, served.getLast().equals("large") ? 900 : 0);
        }
        assertThat(Collections.frequency(served, "large")).isEqualTo(100);
    }

    @Test
    void keepsTheChargesOfAFlowThatWasEmpty() {
        addRequests("large", 1, 1);
        addRequests("small", 2, 100);
        assertThat(queue.removeNext(1_000)).isEqualTo("large");
        addRequests("large", 1, 1);
        assertThat(removeRequests(20).indexOf("large")).isEqualTo(10);
    }

    @Test
    void servesABacklogBesideAStreamOfNewFlows() {
        addRequests("job", 0, 10);
        removeRequests(1);
        List<String> served = new ArrayList<>();
        for (int flowId = 1; flowId < 100; flowId++) {
            addRequests("new", flowId, 1);
            served.addAll(removeRequests(1));
        }
        assertThat(served).contains("job");
    }

    @Test
    void servesOneFlowByDeadline() {
        for (int seconds : new int[] {3, 5, 1, 4, 6, 2}) {
            queue.addRequest("t" + seconds, 1, SECONDS.toNanos(seconds));
        }
        assertThat(removeRequests(6)).containsExactly("t1", "t2", "t3", "t4", "t5", "t6");
    }

    @Test
    void takesTheExcessFromTheLongestFlow() {
        addRequests("job", 1, 5);
        addRequests("newest of job", 1, 1);
        addRequests("player", 2, 2);
        assertThat(queue.removeExcess()).isEqualTo("newest of job");
        assertThat(queue.getSize()).isEqualTo(7);
    }

    @Test
    void removesTheExpiredRequestsOfEveryFlow() {
        addRequests("expired", 1, 2);
        addRequests("current", 1, 1);
        addRequests("expired", 2, 1);
        assertThat(queue.removeExpired("expired"::equals)).hasSize(3);
        assertThat(removeRequests(1)).containsExactly("current");
        assertThat(queue.isEmpty()).isTrue();
    }

    private void addRequests(String request, int flowId, int count) {
        for (int index = 0; index < count; index++) {
            queue.addRequest(request, flowId, 0);
        }
    }

    private List<String> removeRequests(int count) {
        return Stream.generate(() -> queue.removeNext(100)).limit(count).toList();
    }
}
