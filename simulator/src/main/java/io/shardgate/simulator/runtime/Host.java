package io.shardgate.simulator.runtime;

import static io.shardgate.simulator.runtime.Durations.MILLISECOND;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.runtime.StateMachine;
import io.shardgate.core.topology.Location;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A machine with an address and a wall clock. It runs at most one process at a time. */
public abstract class Host {
    /** The true wall clock at simulated time 0. */
    public static final long START_WALL_CLOCK_MILLIS = 1_800_000_000_000L;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    protected final SimulationContext context;
    public final Network network;
    private final String nodeId;
    private final String name;
    private String address;
    private @Nullable SimulatedProcess process;
    private long clockOffsetMillis;
    private boolean hasHadWrongClock;
    private long taskDelayNanos;
    private int maxFormatLevel = FormatLevels.MAX_SUPPORTED;
    private Location location = Location.UNKNOWN;
    private boolean isCpuMeasured;
    boolean isAlwaysYielding;
    private long cpuNanos;
    private @Nullable Runnable exitListener;

    /** The other members of this host's storage process. The simulator models each member as a host, and links their failures. */
    private List<Host> siblings = List.of();

    private boolean isRestartPending;

    @SuppressWarnings("this-escape")
    protected Host(Network network, String nodeId) {
        this.context = network.context;
        this.network = network;
        this.nodeId = nodeId;
        this.address = nodeId + ":7000";
        int hostCount = network.addHost(this);
        this.name = hostCount == 1 ? nodeId : nodeId + "#" + hostCount;
    }

    protected abstract StateMachine createStateMachine(SimulatedProcess newProcess);

    /** Releases what a process held. {@code failure} is the I/O or corruption exception that stopped it, if any. */
    protected void handleExit(@Nullable RuntimeException failure) {}

    protected void handlePowerLoss() {}

    protected boolean isExemptFromLinkFaults() {
        return false;
    }

    /** Stops the process, and deletes what it has stored. */
    protected void discardCluster() {
        killProcess();
    }

    public final String getNodeId() {
        return nodeId;
    }

    /** Lets other events run between any two tasks of a tick, as on a slow core. */
    public final void enableYielding() {
        isAlwaysYielding = true;
    }

    public final String getAddress() {
        return address;
    }

    /** Stops the process. New connections to {@code newAddress} reach this host, and those to its former address fail. */
    public final void changeAddress(String newAddress) {
        killProcess();
        network.rebindHost(this, newAddress);
        address = newAddress;
    }

    public final @Nullable SimulatedProcess getProcess() {
        return process;
    }

    public final boolean isRunning() {
        return process != null;
    }

    /** Starts a process unless one is running. */
    public final void startProcess() {
        isRestartPending = false;
        if (process == null) {
            context.writeTrace(() -> "* start " + name);
            process = new SimulatedProcess(this);
            process.startProcess();
        }
    }

    /** Stops the process; its peers see their connections close. */
    public final void killProcess() {
        isRestartPending = false;
        stopProcess(0, null);
    }

    /** Stops the process; its peers notice only after a timeout. */
    public final void cutPower() {
        cutPower(context.random().nextLogUniform(100 * MILLISECOND, 3000 * MILLISECOND));
    }

    /** Like {@link #cutPower}, but the other ends of its connections notice it only by a probe, or after the longest delay of TCP's keep-alive. */
    public final void cutPowerSilently() {
        cutPower(600_000 * MILLISECOND);
    }

    private void cutPower(long disconnectDelayNanos) {
        isRestartPending = false;
        listProcessMembers().forEach(Host::handlePowerLoss);
        stopProcess(disconnectDelayNanos, null);
    }

    /** Makes {@code members} exit, lose power and pause together. */
    public static void shareProcess(List<? extends Host> members) {
        for (Host member : members) {
            member.siblings = members.stream()
                    .filter(other -> !other.equals(member))
                    .<Host>map(other -> other)
                    .toList();
        }
    }

    /** Returns this host, and then the other members of its process. */
    public final List<Host> listProcessMembers() {
        return Stream.concat(Stream.of(this), siblings.stream()).toList();
    }

    /** Sets what runs after each exit of a process, whatever its cause. */
    public final void setExitListener(Runnable exitListener) {
        this.exitListener = exitListener;
    }

    public final void removeExitListener() {
        exitListener = null;
    }

    public final void setPaused(boolean isPaused) {
        for (Host member : listProcessMembers()) {
            if (member.process != null) {
                member.process.setPaused(isPaused);
            }
        }
    }

    public final long getWallClockMillis() {
        return START_WALL_CLOCK_MILLIS + context.scheduler().getNowNanos() / MILLISECOND + clockOffsetMillis;
    }

    public final boolean hasHadWrongClock() {
        return hasHadWrongClock;
    }

    public final void setClockOffsetMillis(long clockOffsetMillis) {
        hasHadWrongClock |= clockOffsetMillis != 0;
        this.clockOffsetMillis = clockOffsetMillis;
    }

    /** Adds up to {@code taskDelayNanos} to each worker task, as a slow disk does. */
    public final void setTaskDelayNanos(long taskDelayNanos) {
        this.taskDelayNanos = taskDelayNanos;
    }

    /** Starts to add up the real CPU time of this host's events. It includes that of the simulated network's sends. */
    public final void startCpuMeasurement() {
        isCpuMeasured = true;
    }

    public final long getCpuNanos() {
        return cpuNanos;
    }

    final void runAndMeasure(Runnable event) {
        long startNanos = isCpuMeasured ? THREADS.getCurrentThreadCpuTime() : 0;
        event.run();
        cpuNanos += isCpuMeasured ? THREADS.getCurrentThreadCpuTime() - startNanos : 0;
    }

    /** Models the installation of another release, which the next process runs. */
    public final void setMaxFormatLevel(int maxFormatLevel) {
        this.maxFormatLevel = maxFormatLevel;
    }

    final int getMaxFormatLevel() {
        return maxFormatLevel;
    }

    /** Sets the location that the next process is started with. */
    public final void setLocation(Location location) {
        this.location = location;
    }

    public final Location getLocation() {
        return location;
    }

    final long getTaskDelayNanos() {
        return taskDelayNanos;
    }

    final void stopProcess(long disconnectDelayNanos, @Nullable RuntimeException failure) {
        if (process != null) {
            for (Host sibling : siblings) {
                sibling.stopWithSibling(disconnectDelayNanos);
            }
        }
        stopMember(disconnectDelayNanos, failure);
    }

    /** Whoever has stopped the sibling restarts only that one, so a member without an exit listener restarts by itself. */
    private void stopWithSibling(long disconnectDelayNanos) {
        if (process == null) {
            return;
        }
        context.recordEvent("process.lostSeveralMembers", this);
        stopMember(disconnectDelayNanos, null);
        if (exitListener == null) {
            isRestartPending = true;
            context.scheduler().scheduleAction(context.random().nextLogUniform(MILLISECOND, 500 * MILLISECOND), () -> {
                if (isRestartPending) {
                    startProcess();
                }
            });
        }
    }

    private void stopMember(long disconnectDelayNanos, @Nullable RuntimeException failure) {
        SimulatedProcess stoppedProcess = process;
        if (stoppedProcess != null) {
            context.writeTrace(() -> "* exit " + name + (failure == null ? "" : " " + failure));
            process = null;
            stoppedProcess.stopProcess(disconnectDelayNanos);
            handleExit(failure);
            if (exitListener != null) {
                exitListener.run();
            }
        }
    }

    @Override
    public final String toString() {
        return name;
    }
}
