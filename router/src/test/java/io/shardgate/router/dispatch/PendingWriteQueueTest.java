package io.shardgate.router.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.protocol.admission.ReplySizeEstimator;
import io.shardgate.protocol.command.CommandTable;
import io.shardgate.router.RouterFixture;
import io.shardgate.router.routing.Node;
import io.shardgate.router.routing.Role;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PendingWriteQueueTest {
    private final List<RoutedRequest> releasedCalls = new ArrayList<>();
    private final PendingWriteQueue queues = new PendingWriteQueue((call, _) -> releasedCalls.add(call));
    private final Node failedPrimary = new Node(null, null, Role.PRIMARY, 0);

    @Test
    void becomesEmptyWithoutAReplyOnceItsCallsHaveCompletedOrMoved() {
        failedPrimary.writeCount = Integer.MAX_VALUE;
        RoutedRequest moved = addWrite();
        RoutedRequest completed = addWrite();

        completed.stopWaiting();
        queues.checkQueues(0);
        assertThat(queues.isEmpty()).isFalse();

        moved.stopWaiting();
        queues.addWrite(moved, new Node(null, null, Role.PRIMARY, 0));
        queues.checkQueues(0);
        assertThat(queues.isEmpty()).isTrue();
        assertThat(releasedCalls).containsExactly(moved);
    }

    private RoutedRequest addWrite() {
        var command = CommandTable.parseCommand(RouterFixture.splitArguments("INCR b"));
        RoutedRequest call = new RoutedRequest(
                new ShardRequest(0, command, -1, -1, false, null, 0, false, null, 0, 0),
                new byte[] {1},
                new ReplySizeEstimator(),
                0,
                _ -> {});
        queues.addWrite(call, failedPrimary);
        return call;
    }
}
