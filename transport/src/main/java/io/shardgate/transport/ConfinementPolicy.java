package io.shardgate.transport;

import java.util.BitSet;

/** Background threads are confined only because of other work: the CPU time of a copy never starts its own confinement. */
final class ConfinementPolicy {
    /** An unconfined move takes about three cores, which would saturate a small host from this utilization on. */
    private static final double MIN_BUSY_FRACTION = 0.4;
    /** Beyond this load average for each core, confinement frees no core, and would only delay the copy. */
    private static final double MAX_LOAD_PER_CORE = 2.5;

    private static final int CORES_PER_BACKGROUND_CORE = 8;

    private boolean isConfined;

    /** Returns the last eighth of {@code cores}, rounded up. */
    static BitSet selectCores(BitSet cores) {
        int coreCount = cores.cardinality();
        BitSet selectedCores = new BitSet();
        cores.stream()
                .skip(coreCount - Math.ceilDiv(coreCount, CORES_PER_BACKGROUND_CORE))
                .forEach(selectedCores::set);
        return selectedCores;
    }

    /** Returns whether the threads are confined in the next interval. The parameters describe the last one. */
    boolean updateConfinement(double busyFraction, double loadPerCore, boolean isCopying) {
        isConfined =
                busyFraction >= MIN_BUSY_FRACTION && loadPerCore <= MAX_LOAD_PER_CORE && (isConfined || !isCopying);
        return isConfined;
    }
}
