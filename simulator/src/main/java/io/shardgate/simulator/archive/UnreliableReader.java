package io.shardgate.simulator.archive;

import io.shardgate.backup.store.ObjectStore;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.SeededRandom;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A read-only view of a store whose user starts outages, in which its calls fail or find an unmounted, empty directory. */
public final class UnreliableReader implements ObjectStore {
    private final ObjectStore store;
    private final SeededRandom random;
    private boolean isUnmountedInOutage;
    private long firstFailedCall;
    private long failedCallCount;
    private long callCount;

    public UnreliableReader(ObjectStore store, SeededRandom random) {
        this.store = store;
        this.random = random;
    }

    /** Replaces the last outage by one of a few consecutive calls in the near future, or in half of the cases by none. */
    public void planOutage() {
        isUnmountedInOutage = random.nextBoolean();
        firstFailedCall = callCount + random.nextLogUniform(1, 60);
        failedCallCount = random.nextBoolean() ? 0 : random.nextLogUniform(1, 20);
    }

    /** Returns whether the planned outage has affected a call. */
    public boolean hasOutageBegun() {
        return failedCallCount > 0 && callCount >= firstFailedCall;
    }

    @Override
    public byte @Nullable [] findObject(String name) throws IOException {
        return isUnmounted() ? null : store.findObject(name);
    }

    @Override
    public List<String> listObjects(String directory, String afterName, String beforeName) throws IOException {
        return isUnmounted() ? List.of() : store.listObjects(directory, afterName, beforeName);
    }

    @Override
    public void putObject(String name, byte[] content) {
        throw new InvariantViolation("ReaderChangesNothing", "a reader has written object=" + name);
    }

    @Override
    public void deleteObject(String name) {
        throw new InvariantViolation("ReaderChangesNothing", "a reader has deleted object=" + name);
    }

    private boolean isUnmounted() throws IOException {
        boolean isInOutage = ++callCount >= firstFailedCall && callCount < firstFailedCall + failedCallCount;
        if (isInOutage && !isUnmountedInOutage) {
            throw new IOException("injected failure of the archive");
        }
        return isInOutage;
    }
}
