package io.shardgate.acceptance.commands;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.shardgate.acceptance.fixture.ClusterFixture;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A blocking client that keeps the exact RESP type of each reply, which client libraries hide. */
final class RespConnection implements AutoCloseable {
    private final Socket socket;
    private final InputStream input;

    /**
     * One RESP value.
     *
     * @param text the first line with its type byte; for a bulk string, {@code $} and the content
     */
    record RespValue(String text, List<RespValue> elements) {
        String getContent() {
            return text.substring(1);
        }

        @Override
        public String toString() {
            return elements.isEmpty() ? text : text + elements;
        }
    }

    RespConnection(int port) throws IOException {
        socket = new Socket(InetAddress.ofLiteral(ClusterFixture.HOST), port);
        socket.setTcpNoDelay(true);
        socket.setSoTimeout((int) ClusterFixture.WAIT_TIMEOUT.toMillis());
        input = new BufferedInputStream(socket.getInputStream());
    }

    RespValue sendCommand(List<String> arguments) throws IOException {
        return readValue(sendAndReadLine(arguments));
    }

    /** Returns the first line of the reply, and leaves the rest unread. */
    String sendAndReadLine(List<String> arguments) throws IOException {
        writeCommands(List.of(arguments));
        return readLine();
    }

    /** Writes all commands before it reads the first reply. */
    List<RespValue> sendPipeline(List<List<String>> commands) throws IOException {
        writeCommands(commands);
        List<RespValue> replies = new ArrayList<>();
        while (replies.size() < commands.size()) {
            replies.add(readValue());
        }
        return replies;
    }

    /** Sends a pipeline of commands that are split at spaces, and returns the text of each reply. */
    List<String> sendLines(String... lines) throws IOException {
        return sendPipeline(splitLines(lines)).stream().map(RespValue::text).toList();
    }

    static List<List<String>> splitLines(String... lines) {
        return Stream.of(lines).map(line -> List.of(line.split(" ", -1))).toList();
    }

    void writeCommands(List<List<String>> commands) throws IOException {
        StringBuilder request = new StringBuilder();
        for (List<String> arguments : commands) {
            request.append('*').append(arguments.size()).append("\r\n");
            for (String argument : arguments) {
                request.append('$')
                        .append(argument.length())
                        .append("\r\n")
                        .append(argument)
                        .append("\r\n");
            }
        }
        socket.getOutputStream().write(request.toString().getBytes(ISO_8859_1));
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    RespValue readValue() throws IOException {
        return readValue(readLine());
    }

    private RespValue readValue(String line) throws IOException {
        char type = line.charAt(0);
        int length = "$*%".indexOf(type) >= 0 ? Integer.parseInt(line.substring(1)) : -1;
        if (type == '$' && length >= 0) {
            String content = new String(input.readNBytes(length), ISO_8859_1);
            return new RespValue("$" + content + readLine(), List.of());
        }
        List<RespValue> elements = new ArrayList<>();
        while (elements.size() < (type == '%' ? 2 * length : length)) {
            elements.add(readValue());
        }
        // The prefix distinguishes the RESP2 null from the bulk string "-1".
        return new RespValue(type == '$' ? "null " + line : line, elements);
    }

    private String readLine() throws IOException {
        StringBuilder line = new StringBuilder();
        for (int next = input.read(); next != '\n'; next = input.read()) {
            if (next < 0) {
                throw new EOFException("the connection closed after the partial line '" + line + "'");
            }
            line.append((char) next);
        }
        return line.substring(0, line.length() - 1);
    }
}
