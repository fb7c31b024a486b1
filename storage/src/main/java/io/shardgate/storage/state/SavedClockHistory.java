package io.shardgate.storage.state;

import io.shardgate.core.codec.RecordCodec;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.core.topology.ClockHistory;
import io.shardgate.core.topology.SpaceLevel;
import io.shardgate.storage.runtime.NodeContext;

/** Keeps the {@link ClockHistory} in a state file, so that it outlasts a restart of all members. */
public final class SavedClockHistory {
    private static final String FILE_NAME = "clock";
    private static final RecordCodec<ClockHistory> CODEC = new RecordCodec<>(ClockHistory.class);
    private static final long SAVE_INTERVAL_MILLIS = 30_000;

    private final NodeContext context;
    private long savedObservedMillis;

    /** Reads the file on the calling thread. */
    public SavedClockHistory(NodeContext context) {
        this.context = context;

        ClockHistory saved = context.readOptionalStateFile(FILE_NAME, CODEC, ClockHistory.EMPTY);
        savedObservedMillis = saved.observedMillis();
        context.clockHistory().mergeHistory(saved, context.getNanoTime());
    }

    /** A process that has run for a whole confirmation period stops saving, so an idle node writes nothing. */
    public void saveIfDue() {
        ClockHistory history = context.clockHistory().getHistory(context.getNanoTime());
        if (history.observedMillis() - savedObservedMillis >= SAVE_INTERVAL_MILLIS
                && !context.clock().isConfirmed()
                && context.space().getLevel() == SpaceLevel.NORMAL) {
            savedObservedMillis = history.observedMillis();
            byte[] content = CODEC.encodeRecord(history);
            context.runBlocking(
                    WorkerLane.MAINTENANCE, () -> context.disk().writeStateFile(FILE_NAME, content), () -> {});
        }
    }
}
