package io.shardgate.coordinator.state;

import io.shardgate.core.message.ControlMessage.ShardReport;

/** Exponentially smoothed request rates, from cumulative counters that restart with each routing epoch. */
public final class ShardLoad {
    private static final long MIN_SAMPLE_MILLIS = 500;
    private static final double TIME_CONSTANT_MILLIS = 4_000;

    public final SustainedLoad sustained = new SustainedLoad();
    private long generation;
    private long term;
    private long readCount;
    private long writeCount;
    private long scannedKeyCount;
    private long sampledAtMillis;
    private boolean hasRates;
    private double readsPerSecond;
    private double writesPerSecond;

    public void addSample(ShardReport report, long reportTerm, long nowMillis) {
        boolean isContinuous = report.route().generation() == generation
                && reportTerm == term
                && report.readCount() >= readCount
                && report.writeCount() >= writeCount
                && report.scannedKeyCount() >= scannedKeyCount;
        if (isContinuous) {
            long elapsedMillis = nowMillis - sampledAtMillis;
            if (elapsedMillis < MIN_SAMPLE_MILLIS) {
                return;
            }
            double weight = hasRates ? 1 - StrictMath.exp(-elapsedMillis / TIME_CONSTANT_MILLIS) : 1;
            readsPerSecond += weight * ((report.readCount() - readCount) * 1000.0 / elapsedMillis - readsPerSecond);
            writesPerSecond += weight * ((report.writeCount() - writeCount) * 1000.0 / elapsedMillis - writesPerSecond);
            hasRates = true;
            sustained.addSample(
                    report.readCount() - readCount + report.writeCount() - writeCount,
                    report.scannedKeyCount() - scannedKeyCount,
                    elapsedMillis);
        }
        generation = report.route().generation();
        term = reportTerm;
        readCount = report.readCount();
        writeCount = report.writeCount();
        scannedKeyCount = report.scannedKeyCount();
        sampledAtMillis = nowMillis;
    }

    public double getReadsPerSecond() {
        return readsPerSecond;
    }

    public double getWritesPerSecond() {
        return writesPerSecond;
    }

    public double getOperationsPerSecond() {
        return readsPerSecond + writesPerSecond;
    }
}
