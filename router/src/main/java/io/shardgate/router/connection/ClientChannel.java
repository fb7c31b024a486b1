package io.shardgate.router.connection;

import io.shardgate.router.diagnosis.ClientInfo;
import io.shardgate.router.memory.CreditAccount;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** The transport beneath a {@link ClientConnection}. Its methods run on the router's thread, unless they say otherwise. */
public interface ClientChannel {
    /** Appends to the output stream. One reply may take several calls. The array must not be modified. */
    void writeBytes(byte[] bytes);

    /** Like {@link #writeBytes}, for the bytes from {@code start} to {@code end}. */
    default void writeRange(byte[] bytes, int start, int end) {
        writeBytes(Arrays.copyOfRange(bytes, start, end));
    }

    /** Called once, by the constructor of the connection. */
    default CreditAccount getCreditAccount() {
        return CreditAccount.createUnlimited();
    }

    /** Returns whether the last read may have left input in the socket. */
    default boolean hasUnreadInput() {
        return false;
    }

    /** Returns for how long the input that is being handled may have waited on this host. */
    default long getInputAgeNanos() {
        return 0;
    }

    /** Closes the connection after the output has been delivered. */
    void closeChannel();

    /** Returns false while the client is behind in reading; {@link ClientConnection#handleWritable} ends that. */
    default boolean isWritable() {
        return true;
    }

    /** Returns whether bytes have been received that follow the last command passed to the connection. */
    default boolean hasUnparsedInput() {
        return false;
    }

    /** Like {@link #hasUnparsedInput}, but false if those bytes are only the beginning of a command. */
    default boolean hasQueuedInput() {
        return false;
    }

    /** Returns whether the channel has stopped reading, so that more input may wait in the network. */
    default boolean isInputPaused() {
        return false;
    }

    /** Returns whether some written bytes have not reached the socket. */
    default boolean hasUnsentOutput() {
        return false;
    }

    /** Returns the size of the replies that the socket has not accepted. */
    default long getUnsentBytes() {
        return 0;
    }

    /** Returns whether the channel holds too much input to read up to {@link ClientConnection#getRequiredInputOffset}. */
    default boolean isAtInputLimit() {
        return false;
    }

    /** Returns a hash of the client's host address. */
    default int getHostHash() {
        return 0;
    }

    /** Returns the client's host and port. */
    default String getAddress() {
        return "";
    }

    /** Returns the open connections of the process. Callable from any thread. */
    default List<ClientInfo> listClients() {
        return List.of();
    }

    /** Aborts the connections of the process that match {@code filter}, and returns their number. Callable from any thread. */
    default int killClients(Predicate<ClientInfo> filter) {
        return 0;
    }

    /** Returns the number of bytes received so far. */
    default long getReceivedBytes() {
        return 0;
    }

    /** Returns an upper bound of the bytes that have reached this host, including those in the socket's receive buffer. */
    default long estimateArrivedBytes() {
        return getReceivedBytes();
    }

    /** Returns the number of received bytes up to the end of the last command that was passed to the connection. */
    default long getParsedBytes() {
        return 0;
    }

    /** Reports that a command has completed, so {@link ClientConnection#isAcceptingCommands} may have become true. */
    default void handleProgress() {}

    /** Applies a {@code FAULT HOLDMAP} to the process's routers on other threads, if there are any. */
    default void broadcastIgnoringMapUpdates(boolean isIgnoring, boolean isRefusalRequired) {}
}
