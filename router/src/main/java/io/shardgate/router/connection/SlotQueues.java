package io.shardgate.router.connection;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One FIFO queue for each slot of a connection, linked through its commands. A command is ready once it is the head of the queues of all
 * its slots. A command without slots, a scan of all keys, is in every queue.
 */
final class SlotQueues {
    private final Map<Integer, PendingCommand> tailsBySlot = new HashMap<>();
    private @Nullable PendingCommand lastScan;

    /** Returns whether {@code command} is ready. */
    boolean addCommand(PendingCommand command) {
        if (lastScan != null) {
            lastScan.addSuccessor(command);
        }
        if (command.slots.length == 0) {
            tailsBySlot.values().forEach(tail -> tail.addSuccessor(command));
            lastScan = command;
        }
        for (int slot : command.slots) {
            PendingCommand tail = tailsBySlot.put(slot, command);
            if (tail != null && !tail.equals(command)) {
                tail.addSuccessor(command);
            }
        }
        return command.predecessorCount == 0;
    }

    /** Removes a completed head, and passes the commands that become ready to {@code readyListener}. */
    void removeCommand(PendingCommand command, Consumer<PendingCommand> readyListener) {
        if (command.equals(lastScan)) {
            lastScan = null;
        }
        for (int slot : command.slots) {
            tailsBySlot.remove(slot, command);
        }
        for (PendingCommand successor : command.takeSuccessors()) {
            if (--successor.predecessorCount == 0 && !successor.isBatched) {
                readyListener.accept(successor);
            }
        }
    }

    boolean hasScan() {
        return lastScan != null;
    }
}
