package io.shardgate.core.runtime;

import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;

/**
 * Registers metrics under their full Prometheus names. {@code labels} alternate between name and value. Only the state
 * machine's thread may record values.
 */
public interface Metrics {
    /** Returns a function that adds to a counter, whose {@code name} ends in {@code _total}. */
    LongConsumer createCounter(String name, String help, String... labels);

    /** Returns a function that records nanoseconds in a histogram, whose {@code name} ends in {@code _seconds}. */
    LongConsumer createTimer(String name, String help, String... labels);

    /** Registers a gauge. {@code value} is evaluated on the state machine's thread. */
    void registerGauge(String name, String help, DoubleSupplier value, String... labels);
}
