package io.shardgate.simulator.fleet;

import io.shardgate.protocol.Slots;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Prints the measurements of one FleetSimulation. */
@Command(
        name = "fleet",
        description = "Measures coordinator work, map traffic and memory in a large simulated cluster.",
        showDefaultValues = true,
        sortOptions = false)
public final class FleetCommand implements Runnable {
    @Spec
    private CommandSpec spec;

    @Option(names = "--groups", paramLabel = "N", description = "Storage groups, at least 2.")
    private int groupCount = 64;

    @Option(names = "--routers", paramLabel = "N", description = "Routers, at least 1.")
    private int routerCount = 200;

    @Option(names = "--shards", paramLabel = "N", description = "Shards, from 20 to 16384.")
    private int shardCount = 512;

    @Option(
            names = "--history-moves",
            paramLabel = "N",
            description = "Also compare the idle cost after this many moves with a new cluster's.")
    private int historyMoveCount;

    @Option(names = "--help", usageHelp = true, description = "Prints this help.")
    boolean isHelpRequested;

    @Override
    public void run() {
        if (groupCount < 2
                || routerCount < 1
                || shardCount < FleetSimulation.MOVE_COUNT
                || shardCount > Slots.SLOT_COUNT) {
            throw new ParameterException(
                    spec.commandLine(),
                    "--groups=" + groupCount + ", --routers=" + routerCount + " or --shards=" + shardCount
                            + " is out of range");
        }
        FleetSimulation simulation = new FleetSimulation(groupCount, routerCount, shardCount);
        printMeasurements(simulation.measureWork());
        if (historyMoveCount > 0) {
            printMeasurements(simulation.measureHistory(historyMoveCount));
        }
        printMeasurements(simulation.measureMemory());
    }

    private void printMeasurements(Map<String, Double> measurements) {
        measurements.forEach((name, value) -> spec.commandLine().getOut().printf("%-42s %12.2f%n", name, value));
    }
}
