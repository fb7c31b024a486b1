package io.shardgate.simulator.disk;

import java.util.function.UnaryOperator;

/** Changes the state files of a stopped host. */
public final class StateFileEditor {
    private StateFileEditor() {}

    public static void updateStateFile(DiskImage image, String name, UnaryOperator<byte[]> update) {
        image.stateFiles.computeIfPresent(name, (_, content) -> update.apply(content));
    }

    public static void deleteStateFile(DiskImage image, String name) {
        image.stateFiles.remove(name);
    }
}
