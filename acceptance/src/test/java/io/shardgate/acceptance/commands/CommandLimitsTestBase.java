package io.shardgate.acceptance.commands;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.commands.LimitCommands.Case;
import io.shardgate.acceptance.commands.LimitCommands.SingleCase;
import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.protocol.Limits;
import io.shardgate.protocol.RequestIds;
import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.command.Arguments;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.transport.Ports;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each of {@link LimitCommands} gets its expected reply at any speed, ends no process, and leaves other players served. */
abstract class CommandLimitsTestBase {
    private static final int CONNECTION_COUNT = 12;
    private static final long QUEUED_COMMAND_OVERHEAD_BYTES = 64;

    private enum Envelope {
        PLAIN,
        TXN,
        MULTI,
        CALL
    }

    /** The last of {@code replyCount} replies is that of the command. {@code stepDepth} arrays enclose a step's reply. */
    private record Request(byte[] bytes, int replyCount, int stepDepth) {}

    private final String memory;

    CommandLimitsTestBase(String memory) {
        this.memory = memory;
    }

    @Test
    void commandsAtTheLimitsEndNoProcess() throws Exception {
        try (ClusterFixture cluster = ClusterFixture.createUnstarted(Ports.reserveRange(42))) {
            cluster.runCommand(
                            "cluster",
                            "up",
                            "--detach",
                            "--groups=1",
                            "--routers=1",
                            "--shards=1",
                            "--allow-plain-increments",
                            "--memory=" + memory,
                            "--base-port=" + cluster.getBasePort())
                    .assertSuccess();
            LimitCommands.streamSetUpCommands()
                    .forEach(command -> assertThat(sendUntilFinal(
                                    cluster, "set-up", encodeRequest(Envelope.PLAIN, true, List.of(command))))
                            .matches("1 ([+]OK|:[0-9]+)"));
            for (Case limitCase : LimitCommands.listCases()) {

                List<String> steps = limitCase.steps().get();
                for (Envelope envelope : Envelope.values()) {
                    String description = limitCase.name() + " in " + envelope;
                    Request request = encodeRequest(envelope, limitCase.isWrite(), steps);
                    String expectedPattern = envelope == Envelope.MULTI && isBeyondTransactionLimit(steps)
                            ? "-TOOLARGE transaction of .*"
                            : limitCase.expectedPattern();
                    if (envelope == Envelope.MULTI && limitCase.isWrite()) {
                        // Without a request ID, a retry cannot learn the outcome of a write that outlasts the timeout.
                        assertThat(sendRequest(cluster, description, request))
                                .as(description)
                                .matches(expectedPattern + "|-(TIMEOUT|TRYAGAIN).*");
                    } else if (envelope != Envelope.PLAIN || steps.size() == 1) {
                        assertThat(sendUntilFinal(cluster, description, request))
                                .as(description)
                                .matches(expectedPattern);
                    }
                }
                sendOnManyConnections(
                        cluster, limitCase.name(), encodeRequest(Envelope.TXN, limitCase.isWrite(), steps));
            }
            sendSingleCases(cluster);
            assertEveryCommandHasACase(cluster);
        }
    }

    private static void sendSingleCases(ClusterFixture cluster) throws Exception {
        assertThat(sendUntilFinal(cluster, "set-up", encodeSingleCommand(LimitCommands.createLargeReplyWrite())))
                .endsWith("$1000000");
        for (SingleCase limitCase : LimitCommands.listSingleCases()) {
            String command = limitCase.command().get();
            String name = command.split(" ", 2)[0];
            Request request = encodeSingleCommand(command);
            assertThat(sendUntilFinal(cluster, name, request)).as(name).matches(limitCase.expectedPattern());
            sendOnManyConnections(cluster, name, request);
        }
    }

    /** The router lists its own commands and those of the nodes, but not the guards. */
    private static void assertEveryCommandHasACase(ClusterFixture cluster) throws IOException {
        Set<String> testedNames = new HashSet<>();
        LimitCommands.listCases().stream()
                .flatMap(limitCase -> limitCase.steps().get().stream())
                .forEach(step -> testedNames.add(step.split(" ", 2)[0]));
        LimitCommands.listSingleCases().stream()
                .map(limitCase -> limitCase.command().get())
                .forEach(command -> testedNames.addAll(
                        command.startsWith("TXN ")
                                ? List.of(command.split(" ", -1))
                                : List.of(command.split(" ", 2)[0])));
        try (RespConnection connection = new RespConnection(cluster.getRouterPort(0))) {
            Stream<String> listedNames = connection.sendCommand(List.of("COMMAND", "LIST")).elements().stream()
                    .map(name -> name.getContent().toUpperCase(Locale.ROOT));
            Stream<String> guardNames = Stream.of(CommandType.values())
                    .filter(type -> type.getCategory() == CommandType.Category.GUARD)
                    .map(CommandType::name);
            assertThat(Stream.concat(listedNames, guardNames).filter(name -> !testedNames.contains(name)))
                    .as("the commands without a case in LimitCommands")
                    .isEmpty();
        }
    }

    private static Request encodeSingleCommand(String command) {
        return encodeRequest(Envelope.PLAIN, false, List.of(command));
    }

    private static boolean isBeyondTransactionLimit(List<String> steps) {
        return Arguments.estimateHeapBytes(steps.stream()
                                .flatMap(step -> Stream.of(step.split(" ", -1)))
                                .map(argument -> argument.getBytes(ISO_8859_1))
                                .toArray(byte[][]::new))
                        + steps.size() * QUEUED_COMMAND_OVERHEAD_BYTES
                > Limits.MAX_REQUEST_BYTES;
    }

    private static void sendOnManyConnections(ClusterFixture cluster, String name, Request request) throws Exception {
        try (ExecutorService clients = Executors.newCachedThreadPool()) {
            List<Future<String>> sends = Stream.generate(
                            () -> clients.submit(() -> sendRequest(cluster, name + " on many connections", request)))
                    .limit(CONNECTION_COUNT)
                    .toList();
            do {
                Request otherWrite = encodeRequest(Envelope.PLAIN, true, List.of("SET {other}gold 500"));
                assertThat(sendUntilFinal(cluster, "another player's write beside " + name, otherWrite))
                        .isEqualTo("1 +OK");
            } while (!sends.stream().allMatch(Future::isDone));
            for (Future<String> send : sends) {
                send.get();
            }
        }
    }

    private static Request encodeRequest(Envelope envelope, boolean isWrite, List<String> steps) {
        String requestId = isWrite
                ? new String(RequestIds.generateUuidV7(System.currentTimeMillis(), new Random()), ISO_8859_1)
                : "";
        boolean isSingleCommand = steps.size() == 1 && envelope != Envelope.TXN;
        String command = isSingleCommand
                ? steps.getFirst()
                : steps.stream()
                        .map(step -> step.split(" ", -1).length + " " + step)
                        .collect(Collectors.joining(" ", "TXN ", ""));
        List<String> lines = switch (envelope) {
            case PLAIN, TXN -> List.of(isWrite ? "SESSION NEW REQID " + requestId + " " + command : command);
            case MULTI ->
                Stream.of(List.of("MULTI"), steps, List.of("EXEC"))
                        .flatMap(List::stream)
                        .toList();
            case CALL -> List.of("MULTIPLEX", "CALL 1 -1 0 " + requestId + " " + command);
        };
        RespWriter output = new RespWriter();
        for (String line : lines) {
            List<String> arguments = List.of(line.split(" ", -1));
            output.writeArrayHeader(arguments.size());
            arguments.forEach(output::writeBulkString);
        }
        int stepDepth = envelope == Envelope.MULTI
                ? 1
                : (isSingleCommand ? 0 : 2) + (isWrite || envelope == Envelope.CALL ? 1 : 0);
        return new Request(output.takeBytes(), lines.size(), stepDepth);
    }

    private static String sendUntilFinal(ClusterFixture cluster, String description, Request request) {

        return await(description)
                .atMost(ClusterFixture.WAIT_TIMEOUT)
                .pollDelay(Duration.ZERO)
                .until(
                        () -> sendRequest(cluster, description, request),
                        outcome -> !outcome.matches("-(TRYAGAIN|TIMEOUT).*"));
    }

    /** Returns the first error, or else what {@link Case#expectedPattern} describes. */
    private static String sendRequest(ClusterFixture cluster, String description, Request request) throws IOException {

        try (Socket socket = new Socket(InetAddress.ofLiteral(ClusterFixture.HOST), cluster.getRouterPort(0))) {
            socket.setSoTimeout((int) ClusterFixture.WAIT_TIMEOUT.toMillis());
            socket.getOutputStream().write(request.bytes());
            BufferedReader input = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
            ReplySummary summary = new ReplySummary(input, request.stepDepth());
            summary.readValues(request.replyCount(), 0);
            return summary.toString();
        } catch (IOException exception) {
            throw new IOException(description + ": " + exception.getMessage(), exception);
        } finally {
            assertThat(cluster.listProcesses())
                    .filteredOn(process ->
                            !ClusterFixture.isProcessRunning(process.get("pid").asLong()))
                    .extracting(process -> process.get("id").asString())
                    .as("exited processes after %s", description)
                    .isEmpty();
        }
    }

    private static final class ReplySummary {
        private final BufferedReader input;
        private final int stepDepth;
        private String lastLine = "";
        private long stepLineCount;

        ReplySummary(BufferedReader input, int stepDepth) {
            this.input = input;
            this.stepDepth = stepDepth;
        }

        void readValues(long valueCount, int depth) throws IOException {
            for (long index = 0; index < valueCount && !lastLine.startsWith("-"); index++) {
                lastLine = Objects.requireNonNull(input.readLine(), "the router closed the connection");
                stepLineCount = depth <= stepDepth ? 1 : stepLineCount + 1;
                char type = lastLine.charAt(0);
                int length = "$*%>".indexOf(type) >= 0 ? Integer.parseInt(lastLine.substring(1)) : -1;
                if (type == '$' && length >= 0) {
                    long _ = input.skip(length + 2L);
                } else {
                    readValues(type == '%' ? 2L * length : length, depth + 1);
                }
            }
        }

        @Override
        public String toString() {
            return lastLine.startsWith("-") ? lastLine : stepLineCount + " " + lastLine;
        }
    }
}
