package io.shardgate.bench.scenario;

import io.shardgate.bench.load.LoadStream;
import io.shardgate.bench.load.Measurements;
import io.shardgate.bench.report.BenchReport;
import io.shardgate.bench.report.Check;
import io.shardgate.bench.report.PhaseReport;
import io.shardgate.bench.wide.Inventory;
import java.io.IOException;
import java.util.List;
import java.util.UUID;

/** Compares reads of a hash in which many fields were added and deleted with reads of an equal hash without that past. */
final class HashChurnScenario implements Scenario {
    private static final long FIELD_COUNT = 100;
    private static final int CHURNED_FIELD_COUNT = 100_000;
    private static final int READ_COUNT = 300;
    private static final String CHURNED = "churned";
    private static final String CONTROL = "control";

    @Override
    public List<LoadStream> createStreams(BenchRun run) {
        ClientCalls.requireJavaClient(run);
        return List.of(GameScenario.createGameStream(run, 0, 0));
    }

    @Override
    public void runPhases(BenchRun run) throws IOException, InterruptedException {
        ClientCalls calls = new ClientCalls(run);
        Inventory inventory = new Inventory((int) FIELD_COUNT);
        String keyPrefix = "{" + UUID.randomUUID() + "}:";
        for (String name : List.of(CHURNED, CONTROL)) {
            calls.expectReply(FIELD_COUNT, "HSET", keyPrefix + name, inventory.listPairs());
        }
        String value = inventory.listPairs().getLast();
        run.requests.runTasks("add and delete fields", CHURNED_FIELD_COUNT, index -> {
            calls.expectReply(1L, "HSET", keyPrefix + CHURNED, "temporary:" + index, value);
            calls.expectReply(1L, "HDEL", keyPrefix + CHURNED, "temporary:" + index);
        });
        PhaseRecorder phase = run.beginPhase("reads");
        for (int index = 0; index < READ_COUNT; index++) {
            for (String name : List.of(CHURNED, CONTROL)) {
                long startNanos = System.nanoTime();
                Object reply = calls.executeCommand("HGETALL", keyPrefix + name);
                Measurements.recordNanos(phase.getExtraMeasurements(name).readMicros, System.nanoTime() - startNanos);
                if (!inventory.hasAllPairs(reply)) {
                    throw new IOException("key=" + keyPrefix + name + " has other fields than were written");
                }
            }
        }
    }

    @Override
    public List<Check> evaluateChecks(BenchRun run, BenchReport report) {
        PhaseReport phase = report.phases().getFirst();
        double ratio = Check.computeRatio(
                phase.findStream(CHURNED).reads().p50Millis(),
                phase.findStream(CONTROL).reads().p50Millis());
        return List.of(Check.createRequirement("median read after churn / control", ratio, 1.5));
    }
}
