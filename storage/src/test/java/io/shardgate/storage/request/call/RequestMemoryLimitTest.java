package io.shardgate.storage.request.call;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.runtime.Peer;
import io.shardgate.protocol.admission.AdmissionLimits;
import io.shardgate.testing.FakeEnvironment;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RequestMemoryLimitTest {
    private final RequestMemoryLimit limit = new RequestMemoryLimit(8 << 20);
    private final Peer router = new FakeEnvironment(1).getCoordinatorPeer("router");

    @Test
    void fullQueueOfMediumRequestsIsBoundedAndLeavesMemoryForOthers() {
        List<StorageRequest> calls = Stream.generate(() -> createCall(16_000))
                .limit(AdmissionLimits.MAX_QUEUE_LENGTH / 4)
                .filter(limit::reserveMemory)
                .toList();

        assertThat(calls.size() * 16_000).isBetween(16 << 20, 32 << 20);
        assertThat(limit.reserveMemory(createCall(100))).isTrue();
        assertThat(limit.reserveMemory(createCall(16 << 20))).isTrue();
        limit.releaseMemory(calls.getFirst());
        assertThat(limit.reserveMemory(createCall(16_000))).isTrue();
        assertThat(limit.reserveMemory(createCall(16_000))).isFalse();
    }

    @Test
    void hugeRequestLeavesMemoryForTheSavesOfOtherPlayers() {
        assertThat(limit.reserveMemory(createCall(16 << 20))).isTrue();

        assertThat(Stream.generate(() -> createCall(300_000))
                        .limit(10)
                        .filter(limit::reserveMemory)
                        .count())
                .isEqualTo(6);
    }

    private StorageRequest createCall(int argumentBytes) {
        return new StorageRequest(router, new DataRequest(0, 0, 0, 0, 0, 0, false, null, new byte[1][argumentBytes]));
    }
}
