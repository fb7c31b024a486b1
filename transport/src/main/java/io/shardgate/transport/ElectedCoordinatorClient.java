package io.shardgate.transport;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.AdminMessage.AdminReply;
import io.shardgate.core.message.AdminMessage.AdminRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** Sends administrative requests to whichever coordinator is elected. Not thread-safe. */
public final class ElectedCoordinatorClient implements AutoCloseable {
    private final AdminClient client;
    private final Supplier<List<String>> addressSource;
    private final Duration callTimeout;
    private final Map<Long, Long> firstSequencesByRequestId = new HashMap<>();
    private int addressIndex;

    /** Takes the ownership of {@code client}. */
    public ElectedCoordinatorClient(AdminClient client, Supplier<List<String>> addressSource, Duration callTimeout) {
        this.client = client;
        this.addressSource = addressSource;
        this.callTimeout = callTimeout;
    }

    /** Returns a request that takes effect once, however often it is sent. */
    public static AdminRequest createRequest(AdminCommand command) {
        return new AdminRequest(ThreadLocalRandom.current().nextLong() | 1, command, AdminRequest.UNKNOWN_SEQUENCE);
    }

    /**
     * Tries each coordinator once, beginning with the last one that answered. The message of a failure has the cause for each.
     *
     * @throws HandshakeException if every coordinator refused the connection
     */
    public AdminResult sendRequest(AdminRequest request) throws IOException {
        List<String> addresses = addressSource.get();
        List<String> failures = new ArrayList<>();
        boolean haveAllRefused = true;
        while (failures.size() < addresses.size()) {
            String address = addresses.get(addressIndex % addresses.size());
            try {
                AdminResult result = sendAttempt(address, request);
                if (!(result instanceof AdminResult.NotElected)) {
                    return result;
                }
                failures.add("address=" + address + ": not elected");
                haveAllRefused = false;
            } catch (IOException e) {
                failures.add(String.valueOf(e.getMessage()));
                haveAllRefused &= e instanceof HandshakeException;
            }
            addressIndex = (addressIndex + 1) % addresses.size();
        }
        String description = String.join("; ", failures);
        throw haveAllRefused ? new HandshakeException(description) : new IOException(description);
    }

    private AdminResult sendAttempt(String address, AdminRequest request) throws IOException {
        long firstSequence = firstSequencesByRequestId.getOrDefault(request.requestId(), request.firstSequence());
        AdminReply reply =
                (AdminReply) client.sendRequest(address, request.withFirstSequence(firstSequence), callTimeout);
        if (reply.firstSequence() > 0 && firstSequence == AdminRequest.UNKNOWN_SEQUENCE) {
            firstSequencesByRequestId.put(request.requestId(), reply.firstSequence());
            return sendAttempt(address, request);
        }
        return reply.result();
    }

    @Override
    public void close() {
        client.close();
    }
}
