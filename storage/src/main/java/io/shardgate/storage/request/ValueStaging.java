package io.shardgate.storage.request;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;

import io.shardgate.commands.StagedValue;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.shard.PrefetchedRows;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Paces the {@link StagedValue}s of one term's writes, so that a batch of the log holds little more than one chunk of each.
 * A call repeats the checks of a write for each chunk. So it stages and executes in one epoch, and is refused otherwise.
 */
final class ValueStaging {
    /** A fixed interval, unlike a wait for each commit, bounds the duration of a write in a group with slow commits. */
    private static final long CHUNK_INTERVAL_NANOS = MILLISECOND;

    private final NodeContext context;

    /** The unanswered calls that have logged a chunk. */
    private final Set<Call> stagingCalls = new LinkedHashSet<>();

    ValueStaging(NodeContext context) {
        this.context = context;
    }

    int getChunkBytes() {
        return context.settings().getChunkBytes();
    }

    @Nullable
    StagedValue findIncompleteValue(Call call) {
        List<StagedValue> values = call.getWriteRequest().getStagedValues();
        for (int i = 0; i < values.size(); i++) {
            if (!values.get(i).isComplete()) {
                return values.get(i);
            }
        }
        return null;
    }

    /** Passes {@code call}, which has logged a chunk, to {@code retry} when its next chunk or its execution is due. */
    @SuppressWarnings("NullAway") // The retry accepts null rows.
    void scheduleNextStep(Call call, BiConsumer<Call, PrefetchedRows> retry) {
        if (stagingCalls.add(call)) {
            call.answerListener = () -> stagingCalls.remove(call);
        }
        context.environment().scheduleTask(CHUNK_INTERVAL_NANOS, () -> retry.accept(call, null));
    }

    /** Returns the sequences of the shard's staged values whose write may still execute. */
    List<Long> listUsedSequences(int shardId) {
        return stagingCalls.stream()
                .filter(call -> call.request.shardId() == shardId)
                .flatMap(call -> call.getWriteRequest().getStagedValues().stream())
                .map(StagedValue::getSequence)
                .toList();
    }
}
