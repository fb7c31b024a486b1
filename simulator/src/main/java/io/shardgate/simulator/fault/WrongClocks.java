package io.shardgate.simulator.fault;

import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static io.shardgate.simulator.runtime.Durations.SECOND;

import io.shardgate.simulator.cluster.RouterHost;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.Scheduler;
import io.shardgate.simulator.runtime.SeededRandom;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Shifts wall clocks, within the limits under which no correct request ID may expire early. One member of each group may
 * be wrong for any duration. In each run either the routers may be wrong too, or all other members for less than the
 * confirmation period.
 */
final class WrongClocks {
    private final SimulatedCluster cluster;
    private final ActiveFaults activeFaults;
    private final SeededRandom random;
    private final boolean areRoutersCorrect;
    private final Map<Integer, StorageHost> unreliableHostsByGroupId = new HashMap<>();
    private final Set<Integer> shiftedGroupIds = new HashSet<>();

    WrongClocks(SimulatedCluster cluster, ActiveFaults activeFaults) {
        this.cluster = cluster;
        this.activeFaults = activeFaults;
        random = cluster.getContext().random();
        areRoutersCorrect = random.nextBoolean();
    }

    /** Returns false if the fault would exceed the limits. */
    boolean shiftClock(Host faultyHost) {
        long offsetMillis = (random.nextBoolean() ? 1 : -1) * random.nextLogUniform(100, 100_000_000);
        if (faultyHost instanceof StorageHost member) {
            if (areRoutersCorrect && random.nextBoolean(0.7)) {
                return shiftGroupClocks(member.getGroupId(), offsetMillis);
            }
            if (!member.equals(unreliableHostsByGroupId.computeIfAbsent(member.getGroupId(), _ -> member))) {
                return false;
            }
        } else if (faultyHost instanceof RouterHost && areRoutersCorrect) {
            return false;
        }
        setOffset(faultyHost, offsetMillis);
        activeFaults.scheduleEnd(() -> faultyHost.setClockOffsetMillis(0));
        return true;
    }

    /** The members share one wrong time source. */
    private boolean shiftGroupClocks(int groupId, long offsetMillis) {
        if (!shiftedGroupIds.add(groupId)) {
            return false;
        }
        List<StorageHost> members = List.copyOf(cluster.getGroupHosts(groupId));
        members.forEach(member -> setOffset(member, offsetMillis));
        cluster.getContext().recordEvent("fault.CLOCK_JUMP.group", members.getFirst());
        Runnable correction = () -> members.forEach(member -> member.setClockOffsetMillis(0));
        long maxNanos = (cluster.getSettings().limits().getClockConfirmationMillis() - 1) * MILLISECOND;
        Scheduler scheduler = cluster.getContext().scheduler();
        activeFaults.scheduleEnd(correction);
        scheduler.scheduleAction(maxNanos, correction);
        // Without a pause, two consecutive errors would be one long error.
        scheduler.scheduleAction(maxNanos + SECOND, () -> shiftedGroupIds.remove(groupId));
        return true;
    }

    /** A running process ignores a short step, so some processes restart with the wrong time. */
    private void setOffset(Host host, long offsetMillis) {
        host.setClockOffsetMillis(offsetMillis);
        if (host.isRunning() && random.nextBoolean()) {
            host.killProcess();
            host.startProcess();
        }
    }
}
