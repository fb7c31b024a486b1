package io.shardgate.cli.transfer;

import static io.shardgate.cli.transfer.RespSocket.createCommand;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardgate.cli.text.CliException;
import io.shardgate.protocol.RespReplyParser;
import io.shardgate.protocol.RespReplyParser.ErrorReply;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Learns of every key that changes on a Redis or Valkey server, from its invalidation messages. It never reconnects, because it
 * would miss the changes in between.
 */
final class ChangeTracker implements AutoCloseable {
    private final RespSocket socket;
    private final Set<ByteBuffer> changedKeys = new LinkedHashSet<>();

    /** Every write after this call is tracked. */
    ChangeTracker(Endpoint source) throws IOException {
        socket = RespSocket.openSocket(source, source.settings().getRouters().getFirst());
        executeCommand("HELLO", 3);
        executeCommand("CLIENT", "TRACKING", "ON", "BCAST");
    }

    /** Returns the keys that have changed since the previous call. They include every write that preceded this call. */
    List<byte[]> takeChangedKeys() throws IOException {
        // The server broadcasts at the end of an iteration of its event loop, which may be after the first reply.
        executeCommand("PING");
        executeCommand("PING");
        List<byte[]> keys = changedKeys.stream().map(ByteBuffer::array).toList();
        changedKeys.clear();
        return keys;
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private void executeCommand(Object... arguments) throws IOException {
        try {
            socket.sendCommands(List.<byte[][]>of(createCommand(arguments)));
            RespReplyParser parser = socket.receiveReply();
            for (; parser.isPush(); parser = socket.receiveReply()) {
                handlePush(parser.readBinaryValue());
            }
            if (parser.readBinaryValue() instanceof ErrorReply error) {
                throw new CliException(
                        "--follow needs " + arguments[0] + " on the source, which replied: " + error.message());
            }
        } catch (IOException e) {
            throw new IOException(
                    "changes of the source may have been missed (" + e.getMessage()
                            + "); repeat the command with --delete-missing",
                    e);
        }
    }

    private void handlePush(@Nullable Object push) {
        if (push instanceof List<?> message && decodeText(message.getFirst()).equals("invalidate")) {
            if (!(message.getLast() instanceof List<?> keys)) {
                throw new CliException(
                        "a database of the source was flushed; repeat the command with --delete-missing");
            }
            keys.forEach(key -> changedKeys.add(ByteBuffer.wrap((byte[]) key)));
        }
    }

    private static String decodeText(Object reply) {
        return reply instanceof byte[] bytes ? new String(bytes, UTF_8) : reply.toString();
    }
}
