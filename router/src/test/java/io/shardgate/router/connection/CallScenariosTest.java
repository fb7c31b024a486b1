package io.shardgate.router.connection;

import static io.shardgate.router.RouterFixture.CLUSTER_ID;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.protocol.CallSequences;
import io.shardgate.protocol.FoldedSequences;
import io.shardgate.protocol.SessionToken;
import io.shardgate.router.RouterFixture;
import io.shardgate.testing.FakeEnvironment.SentMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the router's side of the scenarios in clients/testdata. Their calls run one at a time. */
class CallScenariosTest {
    private final RouterFixture fixture = new RouterFixture();
    private final RecordingClient client = new RecordingClient(fixture.router);

    static Stream<Named<List<String>>> listScenarios() throws IOException {
        String text = Pattern.compile("(-?)\\b([ef])(\\d+)")
                .matcher(Files.readString(Path.of("../clients/testdata/call-scenarios.txt")))
                .replaceAll(match -> Long.toString(CallSequences.encodeSequence(
                        match.group(2).equals("f")
                                ? FoldedSequences.foldSequence(Long.parseLong(match.group(3)))
                                : FoldedSequences.foldExactly(Long.parseLong(match.group(3))),
                        !match.group(1).isEmpty())));
        return Arrays.stream(text.split("\nscenario ", -1))
                .filter(scenario -> scenario.contains("\nnode "))
                .map(scenario -> scenario.strip().replace("|", "\r\n").split("(?<!\r)\n", -1))
                .map(lines -> Named.of(lines[0], List.of(lines).subList(1, lines.length)));
    }

    @ParameterizedTest
    @MethodSource("listScenarios")
    void callFollowsTheScenario(List<String> lines) {
        client.sendCommands("MULTIPLEX TRANSACTIONS SPLITS ENTRIES");
        String command = "";
        String sequence = "";
        List<String> participantFields = new ArrayList<>();
        for (String line : lines) {
            String[] words = line.split(" ", 4);
            switch (words[0]) {
                case "start" -> command = words[2].replaceAll("^-$", "") + " " + words[3];
                case "receive" -> {
                    sequence = words[2];
                    // The router must not depend on the client's flag.
                    client.sendCommands("CALL 1 " + sequence + " 0 " + command);
                }
                case "node" -> answerRequest(line.replace("token-in-call", "token"), sequence);
                case "participant" -> participantFields.addAll(List.of(encodeText(words[2]), encodeText(words[3])));
                case "reply" -> {
                    String push = participantFields.isEmpty()
                            ? ""
                            : ">2\r\n$12\r\nparticipants\r\n*" + (1 + participantFields.size()) + "\r\n$1\r\n1\r\n"
                                    + String.join("", participantFields);
                    assertThat(client.takeOutput()).isEqualTo(push + "*3\r\n:1\r\n:" + words[2] + "\r\n" + words[3]);
                    participantFields.clear();
                }
                default -> {}
            }
        }
    }

    @ParameterizedTest
    @MethodSource("listScenarios")
    void sessionFollowsTheScenario(List<String> lines) {
        SessionToken token = SessionToken.createEmpty(CLUSTER_ID);
        String sequence = "";
        for (String line : lines) {
            String[] words = line.split(" ", 4);
            switch (words[0]) {
                case "resume" -> token = parseEntries(line);
                case "start" ->
                    client.sendCommands(
                            "SESSION " + token + (words[2].equals("-") ? "" : " REQID " + words[2]) + " " + words[3]);
                case "receive" -> sequence = words[2];
                case "node" -> {
                    answerRequest(line.replace("token-in-call", "fresh"), sequence);
                    // An error with a token waits until its floor is announced.
                    fixture.environment.advanceMillis(300);
                    String output = client.takeOutput();
                    if (output.contains(" token=")) {
                        token = SessionToken.parseToken(
                                output.split("token=", -1)[1].strip().getBytes(ISO_8859_1));
                    } else if (!output.startsWith("-")) {
                        token = SessionToken.parseToken(output.split("\r\n", -1)[2].getBytes(ISO_8859_1));
                    }
                }
                case "token" -> {
                    Map<Integer, Long> entries = new TreeMap<>();
                    token.visitEntries(entries::put);
                    assertThat("token " + entries.toString().replaceAll("[{},]", ""))
                            .isEqualTo(line);
                }
                default -> {}
            }
        }
    }

    private void answerRequest(String line, String expectedSequence) {
        String[] words = line.split(" ", 6);
        SentMessage<DataRequest> sent = fixture.takeOnlyRequest();
        DataRequest request = sent.message();
        String readMode = request.isFresh() || request.tokenSequence() == -1 ? "fresh" : "token";
        assertThat(request.requestId() == null ? readMode : "write").as(line).isEqualTo(words[2]);
        assertThat(request.tokenSequence())
                .as(line)
                .isEqualTo(FoldedSequences.encodeForNode(Long.parseLong(expectedSequence)));
        long sequence = Long.parseLong(words[3]);
        fixture.deliverMessage(
                sent.address(),
                new DataReply(
                        request.callId(),
                        words[5].getBytes(ISO_8859_1),
                        sequence,
                        words[4].equals("duplicate"),
                        RouterFixture.HINTS,
                        words[4].equals("trade") ? sequence : 0));
    }

    private static SessionToken parseEntries(String line) {
        SessionToken token = SessionToken.createEmpty(CLUSTER_ID);
        String[] numbers = line.split("[ =]", -1);
        for (int index = 1; index < numbers.length; index += 2) {
            token = token.raiseEntry(Integer.parseInt(numbers[index]), Long.parseLong(numbers[index + 1]));
        }
        return token;
    }

    private static String encodeText(String text) {
        return "$" + text.length() + "\r\n" + text + "\r\n";
    }
}
