package io.shardgate.bench.scenario;

import io.shardgate.bench.report.Check;
import io.shardgate.bench.report.DiskUsage;
import io.shardgate.bench.report.PhaseReport;

/** Reports what each answered operation of a phase cost the servers. */
final class OperationCosts {
    private OperationCosts() {}

    static void addFigures(PhaseReport phase, Figures figures) {
        String prefix = phase.name() + ": ";
        figures.addValue(prefix + "operations/s", phase.operationsPerSecond());
        Double perCoreSecond = phase.servers().operationsPerCoreSecond();
        if (perCoreSecond != null) {
            figures.addValue(prefix + "CPU per operation (us)", Check.computeRatio(1e6, perCoreSecond));
        }
        DiskUsage disk = phase.disk();
        if (disk != null) {
            double operationCount = Math.max(1, phase.operationsPerSecond() * phase.seconds());
            figures.addValue(prefix + "bytes read per operation", disk.readBytes() / operationCount);
        }
    }
}
