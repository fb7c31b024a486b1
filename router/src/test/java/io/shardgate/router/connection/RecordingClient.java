package io.shardgate.router.connection;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.shardgate.router.Router;
import io.shardgate.router.RouterFixture;
import io.shardgate.router.diagnosis.ClientInfo;
import io.shardgate.router.memory.CreditAccount;
import io.shardgate.router.memory.CreditPool;
import io.shardgate.router.memory.ManualOwner;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;

/** A client connection whose output is collected as text. */
final class RecordingClient implements ClientChannel {
    final ClientConnection connection;
    boolean isWritable = true;
    boolean isClosed;
    boolean isInputPaused;
    boolean hasIncompleteRequest;
    boolean hasUnsentOutput;
    boolean isAtInputLimit;
    int progressCount;
    long receivedCount;
    long receiveBufferBytes;
    final ManualOwner owner;
    long inputAgeNanos;
    long unsentBytes;
    List<ClientInfo> clients = List.of();
    int listingCount;

    /** If positive, the router has read all input, of which this much follows the queued commands. */
    long readAheadBytes;

    private final ArrayDeque<String> queuedCommands = new ArrayDeque<>();
    private final StringBuilder output = new StringBuilder();

    RecordingClient(Router router) {
        this(router, new CreditPool(Long.MAX_VALUE));
    }

    RecordingClient(Router router, CreditPool pool) {
        owner = new ManualOwner(pool);
        connection = new ClientConnection(router, this, 1);
    }

    /** Sends the commands as one piece of input, and returns the output so far. */
    String sendCommands(String... commands) {
        queueCommands(commands);
        while (!queuedCommands.isEmpty()) {
            connection.handleCommand(RouterFixture.splitArguments(queuedCommands.remove()));
        }
        return takeOutput();
    }

    /** Adds input that waits for {@link #parseQueuedCommands}. */
    void queueCommands(String... commands) {
        connection.handleInputArrival();
        Collections.addAll(queuedCommands, commands);
        receivedCount += commands.length;
    }

    /** Passes on queued commands while the connection accepts them. */
    void parseQueuedCommands() {
        while (!queuedCommands.isEmpty() && connection.isAcceptingCommands()) {
            connection.handleCommand(RouterFixture.splitArguments(queuedCommands.remove()));
        }
    }

    @Override
    public boolean hasUnparsedInput() {
        return !queuedCommands.isEmpty() || hasIncompleteRequest;
    }

    @Override
    public boolean hasQueuedInput() {
        return !queuedCommands.isEmpty();
    }

    @Override
    public boolean hasUnsentOutput() {
        return hasUnsentOutput;
    }

    @Override
    public long getUnsentBytes() {
        return unsentBytes;
    }

    @Override
    public boolean isInputPaused() {
        return isInputPaused;
    }

    /** Each command counts as one byte. */
    @Override
    public long getReceivedBytes() {
        return receivedCount + readAheadBytes;
    }

    @Override
    public long getParsedBytes() {
        return receivedCount - queuedCommands.size();
    }

    @Override
    public boolean isAtInputLimit() {
        return isAtInputLimit;
    }

    @Override
    public long estimateArrivedBytes() {
        return receivedCount + receiveBufferBytes;
    }

    String takeOutput() {
        String text = output.toString();
        output.setLength(0);
        return text;
    }

    @Override
    public void writeBytes(byte[] bytes) {
        output.append(new String(bytes, ISO_8859_1));
    }

    /** Does what a server does after each event of the connection. */
    void serviceConnection() {
        owner.runTasks();
        connection.retryWaitingCommands();
        parseQueuedCommands();
        owner.account.settleCredit();
    }

    @Override
    public long getInputAgeNanos() {
        return inputAgeNanos;
    }

    @Override
    public boolean hasUnreadInput() {
        return inputAgeNanos > 0 && readAheadBytes == 0;
    }

    @Override
    public CreditAccount getCreditAccount() {
        return owner.account;
    }

    @Override
    public List<ClientInfo> listClients() {
        listingCount++;
        return clients;
    }

    @Override
    public void handleProgress() {
        progressCount++;
    }

    @Override
    public void closeChannel() {
        isClosed = true;
    }

    @Override
    public boolean isWritable() {
        return isWritable;
    }
}
