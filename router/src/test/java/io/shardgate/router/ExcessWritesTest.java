package io.shardgate.router;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.protocol.command.CommandTable;
import org.junit.jupiter.api.Test;

class ExcessWritesTest {
    private final ExcessWrites queue = new ExcessWrites();

    @Test
    void becomesEmptyWithoutAReplyOnceItsCallsHaveCompletedOrMoved() {
        Call moved = addHeldCall();
        Call completed = addHeldCall();

        completed.isHeld = false;
        queue.removeDepartedCalls();
        assertThat(queue.getSize()).isEqualTo(2);

        ExcessWrites successorQueue = new ExcessWrites();
        successorQueue.addCall(moved);
        assertThat(queue.getSize()).isZero();
        assertThat(successorQueue.pollHeldCall()).isSameAs(moved);
    }

    private Call addHeldCall() {
        var command = CommandTable.parseCommand(RouterFixture.splitArguments("INCR b"));
        Call call =
                new Call(new ShardRequest(0, command, -1, -1, false, null, 0, false, null), new byte[] {1}, 0, _ -> {});
        queue.addCall(call);
        call.isHeld = true;
        return call;
    }
}
