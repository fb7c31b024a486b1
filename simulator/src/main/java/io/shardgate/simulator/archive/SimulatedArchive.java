package io.shardgate.simulator.archive;

import io.shardgate.backup.store.ObjectStore;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.SimulatedProcess;
import io.shardgate.simulator.runtime.SimulationContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An object store in memory that all hosts share. Its calls can fail, before or after their effect, which may also come much later. A host can lack its mount. */
public final class SimulatedArchive implements ObjectStore {
    public static final String URL = "simulated://archive";

    private final SimulationContext context;
    private final NavigableMap<String, byte[]> objects = new TreeMap<>();
    private final List<Consumer<String>> putListeners = new ArrayList<>();
    private final Set<String> unmountedNodeIds = new HashSet<>();
    private double failureProbability;
    private long maxWriteDelayNanos;

    public SimulatedArchive(SimulationContext context) {
        this.context = context;
    }

    public void setFailureProbability(double failureProbability) {
        this.failureProbability = failureProbability;
    }

    /** Lets half of the failed writes take effect up to {@code maxWriteDelayNanos} later. */
    public void setMaxWriteDelayNanos(long maxWriteDelayNanos) {
        this.maxWriteDelayNanos = maxWriteDelayNanos;
    }

    /** The host sees an empty directory, in which it cannot write. */
    public Fault unmountDirectory(Host host) {
        unmountedNodeIds.add(host.getNodeId());
        return () -> unmountedNodeIds.remove(host.getNodeId());
    }

    /** {@code listener} receives the name of each object after it is written. */
    public void addPutListener(Consumer<String> listener) {
        putListeners.add(listener);
    }

    /** Returns the objects by name, for a test to read or change. */
    public NavigableMap<String, byte[]> getObjects() {
        return objects;
    }

    /** Returns the store as {@code process} sees it, with the injected failures. */
    public ObjectStore.Factory createFactory(SimulatedProcess process) {
        return _ -> new FailingView(process);
    }

    @Override
    public void putObject(String name, byte[] content) {
        objects.put(name, content);
        putListeners.forEach(listener -> listener.accept(name));
    }

    @Override
    public byte @Nullable [] findObject(String name) {
        return objects.get(name);
    }

    @Override
    public List<String> listObjects(String directory, String afterName, String beforeName) {
        String prefix = directory + "/";
        return objects.subMap(prefix + afterName, false, prefix + beforeName, false).keySet().stream()
                .map(name -> name.substring(prefix.length()))
                .toList();
    }

    @Override
    public void deleteObject(String name) {
        context.coverage().countEvent("archive.deletion");
        objects.remove(name);
    }

    private final class FailingView implements ObjectStore {
        private final SimulatedProcess process;

        FailingView(SimulatedProcess process) {
            this.process = process;
        }

        @Override
        public void putObject(String name, byte[] content) throws IOException {
            if (isUnmounted()) {
                throw new IOException("the archive is not mounted");
            }
            try {
                injectFailure();
            } catch (IOException e) {
                if (maxWriteDelayNanos > 0 && context.random().nextBoolean()) {
                    context.scheduler().scheduleAction(context.random().nextLong(maxWriteDelayNanos), () -> {
                        context.recordEvent("archive.lateWrite", name);
                        SimulatedArchive.this.putObject(name, content);
                    });
                }
                throw e;
            }
            SimulatedArchive.this.putObject(name, content);
            injectFailure();
        }

        @Override
        public byte @Nullable [] findObject(String name) throws IOException {
            injectFailure();
            return isUnmounted() ? null : SimulatedArchive.this.findObject(name);
        }

        @Override
        public List<String> listObjects(String directory, String afterName, String beforeName) throws IOException {
            injectFailure();
            return isUnmounted() ? List.of() : SimulatedArchive.this.listObjects(directory, afterName, beforeName);
        }

        @Override
        public void deleteObject(String name) throws IOException {
            injectFailure();
            if (!isUnmounted()) {
                SimulatedArchive.this.deleteObject(name);
            }
        }

        private boolean isUnmounted() {
            boolean isUnmounted = unmountedNodeIds.contains(process.getNodeId());
            if (isUnmounted) {
                context.coverage().countEvent("archive.unmountedCall");
            }
            return isUnmounted;
        }

        private void injectFailure() throws IOException {
            if (!process.isOnWorkerThread()) {
                throw new InvariantViolation("NoArchiveCallOnEventLoop", process.getNodeId());
            } else if (failureProbability > 0 && context.random().nextBoolean(failureProbability)) {
                context.coverage().countEvent("archive.failure");
                throw new IOException("injected failure of the archive");
            }
        }
    }
}
