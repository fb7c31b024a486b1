package io.shardgate.router.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.protocol.command.CommandTable;
import io.shardgate.router.RouterFixture;
import org.junit.jupiter.api.Test;

class ExcessWritesTest {
    private final ExcessWrites queue = new ExcessWrites();

    @Test
    void becomesEmptyWithoutAReplyOnceItsCallsHaveCompletedOrMoved() {
        RoutedRequest moved = addHeldCall();
        RoutedRequest completed = addHeldCall();

        completed.stopWaiting();
        queue.removeStaleEntries();
        assertThat(queue.getSize()).isEqualTo(2);

        ExcessWrites successorQueue = new ExcessWrites();
        successorQueue.addCall(moved);
        assertThat(queue.getSize()).isZero();
        assertThat(successorQueue.pollHeldCall()).isSameAs(moved);
    }

    private RoutedRequest addHeldCall() {
        var command = CommandTable.parseCommand(RouterFixture.splitArguments("INCR b"));
        RoutedRequest call = new RoutedRequest(
                new ShardRequest(0, command, -1, -1, false, null, 0, false, null), new byte[] {1}, 0, _ -> {});
        queue.addCall(call);
        call.transitionTo(RoutedRequest.State.IN_BACKOFF);
        return call;
    }
}
