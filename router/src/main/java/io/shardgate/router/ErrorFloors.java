package io.shardgate.router;

import static io.shardgate.core.message.DataMessage.NO_SEQUENCE;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The highest sequence that an error of a session has revealed in each slot, on any event loop of a process. A client that
 * ignores the token in the error's text therefore reads no older data through this process. Thread-safe.
 */
public final class ErrorFloors {
    private final Map<Integer, Long> floorsBySlot = new ConcurrentHashMap<>();

    public long getFloor(int slot) {
        return floorsBySlot.isEmpty() ? NO_SEQUENCE : floorsBySlot.getOrDefault(slot, NO_SEQUENCE);
    }

    public void raiseFloor(int slot, long sequence) {
        floorsBySlot.merge(slot, sequence, Math::max);
    }
}
