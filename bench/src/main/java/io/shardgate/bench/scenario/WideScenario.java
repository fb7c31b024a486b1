package io.shardgate.bench.scenario;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.shardgate.bench.driver.PipelinedConnection;
import io.shardgate.bench.load.LoadStream;
import io.shardgate.bench.load.Measurements;
import io.shardgate.bench.report.BenchReport;
import io.shardgate.bench.report.Check;
import io.shardgate.bench.report.PhaseReport;
import io.shardgate.bench.report.PhaseReport.StreamReport;
import io.shardgate.bench.wide.Step;
import io.shardgate.bench.wide.WideCase;
import io.shardgate.bench.wide.WideCase.Script;
import io.shardgate.protocol.RequestIds;
import io.shardgate.protocol.command.CommandTable;
import io.shardgate.protocol.command.CommandType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Times each {@link WideCase} through a RESP connection and through the Java client, and the game workload beside it.
 * The Java client is the one that carries the game workload, as in a game server.
 */
final class WideScenario implements Scenario {
    private static final double MAX_P99_RATIO = 2;

    private static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final byte[][] SESSION_PREFIX = Step.encodeArguments("SESSION", "NEW", "REQID");

    private List<String> routers = List.of();

    private interface StepExecutor {
        List<@Nullable Object> executeCommands(List<byte[][]> commands) throws IOException, InterruptedException;
    }

    @Override
    public List<String> selectRouters(List<String> allRouters) {
        routers = allRouters;
        return allRouters;
    }

    @Override
    public List<LoadStream> createStreams(BenchRun run) {
        ClientCalls.requireJavaClient(run);
        return List.of(GameScenario.createGameStream(run, 0, 0));
    }

    @Override
    public void runPhases(BenchRun run) throws IOException, InterruptedException {
        EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        try (PipelinedConnection connection =
                new PipelinedConnection(run.connectionOptions.createSettings(routers), eventLoops.next())) {
            ClientCalls calls = new ClientCalls(run);
            run.runPhase("alone", false);
            for (WideCase wideCase : run.scenarioOptions.getWideCases()) {
                runCase(run, wideCase, true, commands -> executePipeline(connection, commands));
                runCase(run, wideCase, false, calls::executeConcurrently);
            }
        } finally {
            eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
        }
    }

    @Override
    public List<Check> evaluateChecks(BenchRun run, BenchReport report) {
        // The control shares the machine's noise with its case, but also the flushes and collections that the case
        // defers.
        StreamReport initial = report.phases().getFirst().findStream("game");
        List<Check> checks = new ArrayList<>();
        for (PhaseReport phase : report.phases().subList(1, report.phases().size())) {
            StreamReport game = phase.findStream("game");
            StreamReport control = phase.findStream("game" + PhaseRecorder.CONTROL_SUFFIX);
            checks.addAll(Check.compareP99("beside " + phase.name(), game, initial, MAX_P99_RATIO));
            checks.addAll(Check.compareP99(
                    "beside " + phase.name() + ", with its control as baseline", game, control, MAX_P99_RATIO));
        }
        return checks;
    }

    /** After a warm-up, intervals with and without rounds alternate, so that both see the same noise of the machine. */
    private static void runCase(BenchRun run, WideCase wideCase, boolean isResp, StepExecutor executor)
            throws IOException, InterruptedException {
        Script script = wideCase.createScript(UUID.randomUUID().toString());
        for (Step step : script.setupSteps()) {
            step.checkReplies(executor.executeCommands(step.commands()));
        }
        long durationNanos = run.workloadOptions.getDuration().toNanos();
        PrimitiveIterator.OfInt roundIndexes =
                IntStream.iterate(0, index -> index + 1).iterator();
        Supplier<List<Step>> rounds = () -> script.rounds().apply(roundIndexes.nextInt()).stream()
                .filter(step -> isResp || !step.isRespOnly())
                .toList();
        runRounds(wideCase, rounds, durationNanos / 2, executor, null);
        PhaseRecorder phase = run.beginPhase(wideCase.getName() + (isResp ? ", RESP" : ", Java"));
        long intervalCount = Math.ceilDiv(durationNanos, MAX_INTERVAL_NANOS);
        for (long index = 0; index < intervalCount; index++) {
            runRounds(wideCase, rounds, durationNanos / intervalCount, executor, phase);
            phase.runControlInterval(durationNanos / intervalCount);
        }
        run.endPhase();
    }

    private static void runRounds(
            WideCase wideCase,
            Supplier<List<Step>> rounds,
            long durationNanos,
            StepExecutor executor,
            @Nullable PhaseRecorder phase)
            throws IOException, InterruptedException {
        long endNanos = System.nanoTime() + durationNanos;
        while (System.nanoTime() - endNanos < 0) {
            long nextRoundNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(1) / wideCase.getRoundsPerSecond();
            for (Step step : rounds.get()) {
                runStep(step, executor, phase);
            }
            TimeUnit.NANOSECONDS.sleep(nextRoundNanos - System.nanoTime());
        }
    }

    private static void runStep(Step step, StepExecutor executor, @Nullable PhaseRecorder phase)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        List<@Nullable Object> replies = executor.executeCommands(step.commands());
        long latencyNanos = System.nanoTime() - startNanos;
        step.checkReplies(replies);
        if (phase != null) {
            Measurements measurements = phase.getExtraMeasurements(step.name());
            boolean isWrite = step.isRespOnly()
                    || CommandTable.parseCommand(step.commands().getFirst()).isWrite();
            Measurements.recordNanos(isWrite ? measurements.writeMicros : measurements.readMicros, latencyNanos);
        }
    }

    /** Sends a step as plain commands, or through {@code SESSION} if it consists of increments, which need request IDs. */
    private static List<@Nullable Object> executePipeline(PipelinedConnection connection, List<byte[][]> commands)
            throws IOException, InterruptedException {
        byte[][] first = commands.getFirst();
        CommandType type = CommandTable.findClientCommand(first[0]);
        if (type == null || !(type.isIncrement() || type == CommandType.TXN)) {
            return connection.executeCommands(commands);
        }
        List<@Nullable Object> replies = new ArrayList<>(connection.executeCommands(
                commands.stream().map(WideScenario::addRequestId).toList()));
        replies.replaceAll(reply -> reply instanceof List<?> tokenAndReply ? tokenAndReply.getLast() : reply);
        return replies;
    }

    private static byte[][] addRequestId(byte[][] command) {
        byte[][] arguments = Arrays.copyOf(SESSION_PREFIX, SESSION_PREFIX.length + 1 + command.length);
        arguments[SESSION_PREFIX.length] =
                RequestIds.generateUuidV7(System.currentTimeMillis(), ThreadLocalRandom.current());
        System.arraycopy(command, 0, arguments, SESSION_PREFIX.length + 1, command.length);
        return arguments;
    }
}
