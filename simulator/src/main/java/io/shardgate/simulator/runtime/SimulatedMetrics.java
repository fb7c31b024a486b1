package io.shardgate.simulator.runtime;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.runtime.Metrics;
import java.util.HashMap;
import java.util.Map;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;

/** Adds the counters of all processes to the coverage counts. Timers count their samples. */
public final class SimulatedMetrics implements Metrics {
    private final Coverage coverage;
    private final Map<String, DoubleSupplier> gaugesByName = new HashMap<>();

    SimulatedMetrics(Coverage coverage) {
        this.coverage = coverage;
    }

    /** Returns the value of the gauge that was last registered as {@code name}. */
    public double readGauge(String name) {
        return requireNonNull(gaugesByName.get(name), name).getAsDouble();
    }

    @Override
    public LongConsumer createCounter(String name, String help, String... labels) {
        return coverage.createCounter(labels.length == 0 ? name : name + "{" + String.join("=", labels) + "}");
    }

    @Override
    public LongConsumer createTimer(String name, String help, String... labels) {
        LongConsumer counter = createCounter(name, help, labels);
        return _ -> counter.accept(1);
    }

    @Override
    public void registerGauge(String name, String help, DoubleSupplier value, String... labels) {
        gaugesByName.put(name, value);
    }
}
