package io.shardgate.cli.transfer;

import io.shardgate.cli.text.CliException;
import io.shardgate.client.ShardgateException;
import io.shardgate.protocol.MalformedReplyException;
import io.shardgate.protocol.RespReplyParser;
import io.shardgate.protocol.RespReplyParser.ErrorReply;
import io.shardgate.transport.Deadline;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs batches of commands that are safe to repeat as a whole. After a fault it repeats the batch on the endpoint's next
 * address, so no reply that it returns is a retryable error. It verifies the {@link ServerIdentity} after each batch, before it
 * returns a reply. Writes need a {@link ClusterWriter}. For one thread.
 */
final class ServerConnection implements AutoCloseable {
    private static final Set<String> RETRYABLE_CODES =
            Set.of("CLUSTERDOWN", "TIMEOUT", "TRYAGAIN", "LOADING", "BUSY", "MASTERDOWN");

    /** Redis wraps the reason for which it refuses an {@code EXEC}. */
    private static final String EXEC_ERROR_PREFIX = "EXECABORT Transaction discarded because of: ";

    private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

    private static final int MAX_BATCH_REPLY_BYTES = 16 << 20;

    /** The server is reachable, but cannot serve yet. */
    static final class RetryableReplyException extends IOException {
        private static final long serialVersionUID = 1;

        RetryableReplyException(String message) {
            super(message);
        }
    }

    interface Attempt<T> {
        T runAttempt(RespSocket socket) throws IOException;
    }

    private final Endpoint endpoint;
    private int addressIndex;
    private @Nullable RespSocket socket;

    /** Connects to the first address that answers, beginning at {@code firstAddressIndex}. */
    ServerConnection(Endpoint endpoint, int firstAddressIndex) throws IOException {
        this.endpoint = endpoint;
        addressIndex = firstAddressIndex;
        try {
            connectToAnyAddress();
        } catch (RetryableReplyException _) {
            // The first command waits for the server.
        }
    }

    /** Returns the next reply, unless it is a retryable error. */
    static @Nullable Object receiveFinalReply(RespSocket socket) throws IOException {
        return requireFinalReply(socket.receiveReply().readBinaryValue());
    }

    private static @Nullable Object requireFinalReply(@Nullable Object reply) throws RetryableReplyException {
        if (reply instanceof ErrorReply error
                && RETRYABLE_CODES.contains(
                        ShardgateException.parseErrorCode(error.message().replace(EXEC_ERROR_PREFIX, "")))) {
            throw new RetryableReplyException(error.message());
        }
        return reply;
    }

    /**
     * Returns the replies of a prefix of {@code commands}, as {@link RespReplyParser#readBinaryValue} does. It ends early only
     * if they are large, and is empty if the first one exceeds the parser's limit.
     */
    List<@Nullable Object> executePrefix(List<byte[][]> commands, int minReplyCount) throws IOException {
        return repeatAttempt(connection -> attemptCommands(connection, commands, minReplyCount));
    }

    /** Repeats {@code attempt} on a new connection after each IOException, until the endpoint's timeout. */
    <T> T repeatAttempt(Attempt<T> attempt) throws IOException {
        Deadline deadline = new Deadline(endpoint.timeout(), RETRY_DELAY);
        while (true) {
            try {
                return attempt.runAttempt(socket == null ? connectToAnyAddress() : socket);
            } catch (IOException e) {
                close();
                addressIndex++;
                if (!deadline.waitForRetry()) {
                    throw new IOException("the " + endpoint.role() + " is unavailable: " + e.getMessage(), e);
                }
            }
        }
    }

    /** Returns every reply. One that exceeds the parser's limit becomes an error. */
    List<@Nullable Object> executeCommands(List<byte[][]> commands) throws IOException {
        List<@Nullable Object> replies = new ArrayList<>();
        while (replies.size() < commands.size()) {
            List<@Nullable Object> prefix = executePrefix(commands.subList(replies.size(), commands.size()), 1);
            replies.addAll(prefix.isEmpty() ? List.of(new ErrorReply("TOOLARGE the reply exceeds 64 MiB")) : prefix);
        }
        return replies;
    }

    @Nullable
    Object executeCommand(Object... arguments) throws IOException {
        return executeCommands(List.<byte[][]>of(RespSocket.createCommand(arguments)))
                .getFirst();
    }

    /** Returns the fields of the sections that {@code INFO} replies for {@code section}. */
    Map<String, String> readInfo(String section) throws IOException {
        return ServerIdentity.parseInfo(castReply(executeCommand("INFO", section), byte[].class));
    }

    /** Throws a CliException for an error, or any other reply that is not of {@code type}. */
    <T> T castReply(@Nullable Object reply, Class<T> type) {
        if (reply == null || !type.isInstance(reply)) {
            throw new CliException("the " + endpoint.role() + " replied: "
                    + (reply instanceof ErrorReply error
                            ? error.message()
                            : reply + ", expected a " + type.getSimpleName()));
        }
        return type.cast(reply);
    }

    @Override
    public void close() throws IOException {
        RespSocket closedSocket = socket;
        socket = null;
        if (closedSocket != null) {
            closedSocket.close();
        }
    }

    private List<@Nullable Object> attemptCommands(RespSocket connection, List<byte[][]> commands, int minReplyCount)
            throws IOException {
        connection.sendCommands(Stream.concat(commands.stream(), Stream.<byte[][]>of(RespSocket.INFO_COMMAND))
                .toList());
        List<@Nullable Object> replies = new ArrayList<>();
        long byteCount = 0;
        while (replies.size() < commands.size()
                && (byteCount < MAX_BATCH_REPLY_BYTES || replies.size() < minReplyCount)) {
            RespReplyParser parser;
            try {
                parser = connection.receiveReply();
            } catch (MalformedReplyException aboveLimit) {
                break;
            }
            byteCount += parser.getRemainingBytes();
            replies.add(requireFinalReply(parser.readBinaryValue()));
        }
        if (replies.size() < commands.size()) {
            close(); // This frees the server's buffer of the other replies.
            connectToAnyAddress();
        } else {
            connection.verifyIdentity(endpoint);
        }
        return replies;
    }

    private RespSocket connectToAnyAddress() throws IOException {
        List<InetSocketAddress> addresses = endpoint.settings().getRouters();
        RetryableReplyException retryableReply = null;
        for (int attemptCount = 1; ; attemptCount++, addressIndex++) {
            InetSocketAddress address = addresses.get(addressIndex % addresses.size());
            try {
                socket = RespSocket.openSocket(endpoint, address);
                return socket;
            } catch (IOException e) {
                retryableReply = e instanceof RetryableReplyException reply ? reply : retryableReply;
                if (attemptCount == addresses.size() && retryableReply != null) {
                    throw retryableReply;
                } else if (attemptCount == addresses.size()) {
                    throw new IOException(
                            "cannot connect to the " + endpoint.role() + " at " + address.getHostString() + ":"
                                    + address.getPort() + ": " + e,
                            e);
                }
            }
        }
    }
}
