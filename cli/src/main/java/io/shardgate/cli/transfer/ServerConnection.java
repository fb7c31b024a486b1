package io.shardgate.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs batches of commands that are safe to repeat as a whole. After a fault it repeats the batch on the endpoint's next
 * address, so no reply that it returns is a retryable error. For one thread.
 */
final class ServerConnection implements AutoCloseable {
    private static final Set<String> RETRYABLE_CODES =
            Set.of("CLUSTERDOWN", "TIMEOUT", "TRYAGAIN", "LOADING", "BUSY", "MASTERDOWN");

    /** Exceeds the time for which a router still starts the plain writes of a closed connection. */
    private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

    private static final int MAX_BATCH_REPLY_BYTES = 16 << 20;

    private final Endpoint endpoint;
    private int addressIndex;
    private @Nullable RespSocket socket;

    /** Connects to the first address that answers, beginning at {@code firstAddressIndex}. */
    ServerConnection(Endpoint endpoint, int firstAddressIndex) throws IOException {
        this.endpoint = endpoint;
        addressIndex = firstAddressIndex;
        connectToAnyAddress();
    }

    static boolean isRetryable(ErrorReply error) {
        return RETRYABLE_CODES.contains(ShardgateException.parseErrorCode(error.message()));
    }

    /**
     * Returns the replies of a prefix of {@code commands}, as {@link RespReplyParser#readBinaryValue} does. It ends early only
     * if they are large, and is empty if the first one exceeds the parser's limit.
     */
    List<@Nullable Object> executePrefix(List<byte[][]> commands, int minReplyCount) throws IOException {
        Deadline deadline = new Deadline(endpoint.timeout(), RETRY_DELAY);
        while (true) {
            try {
                return attemptCommands(socket == null ? connectToAnyAddress() : socket, commands, minReplyCount);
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
        return new String(castReply(executeCommand("INFO", section), byte[].class), UTF_8)
                .lines()
                .map(line -> line.split(":", 2))
                .filter(parts -> parts.length == 2)
                .collect(Collectors.toMap(parts -> parts[0], parts -> parts[1], (first, _) -> first));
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
        connection.sendCommands(commands);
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
            Object reply = parser.readBinaryValue();
            if (reply instanceof ErrorReply error && isRetryable(error)) {
                throw new IOException(error.message());
            }
            replies.add(reply);
        }
        if (replies.size() < commands.size()) {
            close(); // This frees the server's buffer of the other replies.
        }
        return replies;
    }

    private RespSocket connectToAnyAddress() throws IOException {
        List<InetSocketAddress> addresses = endpoint.settings().getRouters();
        for (int attemptCount = 1; ; attemptCount++, addressIndex++) {
            InetSocketAddress address = addresses.get(addressIndex % addresses.size());
            try {
                socket = RespSocket.openSocket(endpoint, address);
                return socket;
            } catch (IOException e) {
                if (attemptCount == addresses.size()) {
                    throw new IOException(
                            "cannot connect to the " + endpoint.role() + " at " + address.getHostString() + ":"
                                    + address.getPort() + ": " + e,
                            e);
                }
            }
        }
    }
}
