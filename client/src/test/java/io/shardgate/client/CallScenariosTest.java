package io.shardgate.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.client.FakeRouter.ReceivedCall;
import io.shardgate.protocol.CallSequences;
import io.shardgate.protocol.FoldedSequences;
import io.shardgate.protocol.RespReplyParser;
import io.shardgate.protocol.SessionSummaries;
import io.shardgate.protocol.SessionToken;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the scenarios of clients/testdata, which the other clients run too. */
class CallScenariosTest extends FakeRouterFixture {
    private static final long CLUSTER_ID_WITH_POOLS = 0x7000L << 48;

    private final Map<String, CompletableFuture<String>> outcomesByName = new HashMap<>();
    private final Map<String, ReceivedCall> attemptsByName = new HashMap<>();
    private Socket socket;

    static Stream<Named<List<String>>> listScenarios() throws IOException {
        String text = Pattern.compile("(-?)\\b([ef])(\\d+)")
                .matcher(Files.readString(Path.of("../clients/testdata/call-scenarios.txt")))
                .replaceAll(match -> Long.toString(CallSequences.encodeSequence(
                        match.group(2).equals("f")
                                ? FoldedSequences.foldSequence(Long.parseLong(match.group(3)))
                                : FoldedSequences.foldExactly(Long.parseLong(match.group(3))),
                        !match.group(1).isEmpty())));
        return Arrays.stream(text.split("\nscenario ", -1))
                .skip(1)
                .map(scenario -> scenario.strip().lines().toList())
                .map(lines -> Named.of(lines.get(0), lines.subList(1, lines.size())));
    }

    @ParameterizedTest
    @MethodSource("listScenarios")
    void followsTheScenario(List<String> lines) throws Exception {
        FakeRouter router = startRouter();
        router.clusterId = CLUSTER_ID_WITH_POOLS;
        router.shardCount = 2;
        ShardgateClient client = connectClient(createSettings(router));
        Session session = client.createSession();
        for (String line : lines) {
            List<String> words = List.of(line.replace("|", "\r\n").split(" ", -1));
            switch (words.get(0)) {
                case "resume" -> session = client.resumeSession(encodeToken(words.subList(1, words.size())));
                case "import" -> session = client.resumeSession(words.get(1));
                case "entries" -> assertThat(formatEntries(session)).isEqualTo(line);
                case "push" -> FakeRouter.sendText(socket, words.get(1));
                case "disconnect" -> socket.close();
                case "node", "token" -> {}
                default -> runCallStep(session, words);
            }
        }
    }

    private void runCallStep(Session session, List<String> words) throws InterruptedException {
        String name = words.get(1);
        List<String> operands = words.subList(2, words.size());
        ReceivedCall attempt = attemptsByName.get(name);
        switch (words.get(0)) {
            case "start" -> outcomesByName.put(name, startCall(session, operands));
            case "receive" -> {
                ReceivedCall call = calls.take();
                String idChange =
                        attempt != null && attempt.getRequestId().equals(call.getRequestId()) ? "same" : "new";
                assertThat(List.of(
                                call.arguments().get(2),
                                call.arguments().get(3),
                                call.getRequestId().isEmpty() ? "none" : idChange))
                        .as(name)
                        .isEqualTo(operands);
                attemptsByName.put(name, call);
                socket = call.socket();
            }
            case "reply" ->
                attempt.sendReply(
                        Long.parseLong(operands.get(0)),
                        String.join(" ", operands.subList(1, operands.size())).stripTrailing());
            case "fragment" ->
                attempt.sendFragment(
                        Long.parseLong(operands.get(0)), Integer.parseInt(operands.get(1)), operands.get(2));
            case "participant" -> {
                StringBuilder push = new StringBuilder(">2\r\n$12\r\nparticipants\r\n*3\r\n");
                for (String number : List.of(attempt.arguments().get(1), operands.get(0), operands.get(1))) {
                    push.append("$" + number.length() + "\r\n" + number + "\r\n");
                }
                FakeRouter.sendText(attempt.socket(), push.toString());
            }
            case "expect" ->
                assertThat(outcomesByName.get(name).join()).as(name).isEqualTo(String.join(" ", operands));
            default -> throw new IllegalArgumentException("invalid line: " + words);
        }
    }

    private static CompletableFuture<String> startCall(Session session, List<String> operands) {
        String text = String.join(" ", operands.subList(1, operands.size()));
        String commandText = text.startsWith("TXN") ? text.replace(" GET", " 2 GET") : text;
        Command<String> command = Command.createCommand(
                Arrays.stream(commandText.split(" ", -1))
                        .map(word -> word.getBytes(UTF_8))
                        .toArray(byte[][]::new),
                RespReplyParser::readString);
        return session.submitCommand(operands.get(0).equals("-") ? command : command.withRequestId(operands.get(0)))
                .handle((result, failure) -> failure instanceof ShardgateException error
                        ? error.getClass().getSimpleName().replace("Exception", "Error ") + error.getErrorCode()
                        : result);
    }

    private static String encodeToken(List<String> entries) {
        SessionToken token = SessionToken.createEmpty(CLUSTER_ID_WITH_POOLS);
        for (String entry : entries) {
            String[] numbers = entry.split("=", -1);
            int shardId = Integer.parseInt(numbers[0]);
            long sequence = Long.parseLong(numbers[1]);
            token = shardId == SessionSummaries.ENTRY_ID
                    ? token.withSummary(sequence)
                    : token.raiseEntry(shardId, sequence);
        }
        return token.toString();
    }

    private static String formatEntries(Session session) {
        Map<Integer, Long> entries = new TreeMap<>();
        SessionToken token = SessionToken.parseToken(session.exportToken().getBytes(UTF_8));
        token.visitEntries(entries::put);
        if (token.getSummary() != SessionSummaries.INITIAL) {
            entries.put(SessionSummaries.ENTRY_ID, token.getSummary());
        }
        return "entries " + entries.toString().replaceAll("[{},]", "");
    }
}
