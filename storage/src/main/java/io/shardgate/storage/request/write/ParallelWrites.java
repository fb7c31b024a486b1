package io.shardgate.storage.request.write;

import io.shardgate.commands.WriteRequest;
import io.shardgate.commands.idempotency.TimeBounds;
import io.shardgate.storage.request.call.StorageRequest;
import io.shardgate.storage.state.GroupState;
import io.shardgate.storage.state.ShardState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * Executes a saturated event loop's next writes on several threads, before the loop dispatches them in order. Each still passes every check
 * then, and its result is logged only if no earlier write of the group has changed a row that it read. See journal/request-path.md.
 */
public final class ParallelWrites {
    /** A collision of two hash tags only leaves a write to the event loop. */
    private static final int TAG_BIT_COUNT = 2_048;

    private final WriteContext context;
    private final GroupState state;
    private final RequestIdClock clock;
    private final BitSet tagBits = new BitSet(TAG_BIT_COUNT);

    ParallelWrites(WriteContext context, GroupState state, RequestIdClock clock) {
        this.context = context;
        this.state = state;
        this.clock = clock;
    }

    /** Returns false, without having dispatched one, if too few of {@code calls} can run in parallel. */
    public boolean tryDispatchWrites(List<StorageRequest> calls, Consumer<StorageRequest> dispatcher) {
        int minCount = context.node().settings().getMinParallelWriteCount();
        if (calls.size() < minCount
                || context.node().environment().getUtilization()
                        < context.node().settings().getMinParallelUtilization()) {
            return false;
        }
        List<WriteCall> writes = listIndependentWrites(calls);
        if (writes.size() < minCount) {
            return false;
        }
        List<EarlyExecution> executions = new ArrayList<>(writes.size());
        for (WriteCall call : writes) {
            TimeBounds time = clock.computeBounds(call);
            ShardState shard = state.findShard(call.getShardId());
            if (shard != null && !time.lacksGroupTime()) {
                call.getWriteRequest().setFormatLevel(state.getFormatLevel());
                call.earlyExecution =
                        new EarlyExecution(call, shard.getReplica().createSharedReader(), time);
                executions.add(call.earlyExecution);
            }
        }
        context.node()
                .environment()
                .runInParallel(executions.size(), index -> executions.get(index).executeWrite(context.engine()));
        calls.forEach(dispatcher);
        writes.forEach(call -> call.earlyExecution = null);
        return true;
    }

    /** Returns the first small write of each hash tag. The commands of a transaction on several slots share rows, and are left out. */
    private List<WriteCall> listIndependentWrites(List<StorageRequest> calls) {
        List<WriteCall> writes = new ArrayList<>(calls.size());
        tagBits.clear();
        for (StorageRequest call : calls) {
            ShardState shard = state.findShard(call.getShardId());
            if (call instanceof WriteCall write
                    && shard != null
                    && shard.getPhase().isOwner()
                    && !shard.isDamaged()
                    && !context.isLarge(call)) {
                WriteRequest request = call.getWriteRequest();
                int tagBit = (int) request.estimateTagHash() & (TAG_BIT_COUNT - 1);
                if (!tagBits.get(tagBit) && request.findCommitType() == null) {
                    writes.add(write);
                }
                tagBits.set(tagBit);
            }
        }
        return writes;
    }
}
