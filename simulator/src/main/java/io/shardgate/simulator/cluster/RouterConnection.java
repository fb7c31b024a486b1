package io.shardgate.simulator.cluster;

import static io.shardgate.simulator.runtime.Durations.SECOND;

import io.netty.buffer.Unpooled;
import io.shardgate.protocol.RespReplyParser;
import io.shardgate.router.connection.ClientChannel;
import io.shardgate.router.connection.ClientConnection;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.SimulatedProcess;
import io.shardgate.simulator.runtime.SimulationContext;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A client's connection to a router, in RESP2 or RESP3 at random. Every command gets one reply, in order. */
public final class RouterConnection {

    private final RouterHost host;
    private final SimulationContext context;
    private final long latencyNanos;
    private final RespReplyParser parser = new RespReplyParser();
    private final ArrayDeque<Consumer<Reply>> callbacks = new ArrayDeque<>();
    private final @Nullable SimulatedProcess process;
    private @Nullable ClientConnection routerSide;
    private final List<Reply> pushes = new ArrayList<>();
    private long replyTimeoutNanos = 2 * SECOND;

    /** Commands that are sent at the same time arrive as one packet. */
    private long lastSendNanos = -1;

    public RouterConnection(RouterHost host) {
        this.host = host;
        context = host.getContext();
        latencyNanos = host.network.chooseLatencyNanos();
        process = host.getProcess();
        if (process != null) {
            routerSide = new ClientConnection(host.getRouter(), new Channel(), 1);
        }
        if (context.random().nextBoolean(0.2)) {
            sendCommand(List.of("HELLO", "3"), _ -> {});
        }
    }

    public void setReplyTimeoutNanos(long timeoutNanos) {
        replyTimeoutNanos = timeoutNanos;
    }

    /** Sends one command on a connection of its own. */
    public static void sendSingleCommand(RouterHost host, List<String> command, Consumer<Reply> callback) {
        RouterConnection connection = new RouterConnection(host);
        connection.sendCommand(command, reply -> {
            connection.closeConnection();
            callback.accept(reply);
        });
    }

    /**
     * Sends one {@code CALL} on a connection of its own, with the {@code options} of {@code MULTIPLEX}. Before {@code callback} gets the command's reply,
     * {@code sequenceListener} gets its new sequence and the announced shards.
     */
    public static void sendCall(
            RouterHost host,
            List<String> options,
            long sequence,
            boolean isFresh,
            String requestId,
            List<String> command,
            Consumer<Reply> callback,
            BiConsumer<Long, List<Integer>> sequenceListener) {
        List<String> call =
                new ArrayList<>(List.of("CALL", "1", Long.toString(sequence), isFresh ? "1" : "0", requestId));
        call.addAll(command);
        RouterConnection connection = new RouterConnection(host);
        Consumer<Reply> finish = reply -> {
            connection.closeConnection();
            callback.accept(reply);
        };
        connection.sendUnlessFailed(
                Stream.concat(Stream.of("MULTIPLEX"), options.stream()).toList(),
                finish,
                _ -> connection.sendUnlessFailed(call, finish, reply -> {
                    sequenceListener.accept(
                            Long.parseLong(reply.getElement(1).getText()), connection.listAnnouncedShardIds());
                    finish.accept(reply.getElement(2));
                }));
    }

    public void sendCommand(List<String> command, Consumer<Reply> callback) {
        context.writeTrace(() -> "client -> " + host + " " + command);
        // A new object, because the timeout finds the command by identity.
        Consumer<Reply> tracedCallback = reply -> {
            context.writeTrace(() -> "client <- " + host + " " + reply + " for " + command);
            callback.accept(reply);
        };
        callbacks.add(tracedCallback);
        byte[][] arguments = new byte[command.size()][];
        for (int i = 0; i < arguments.length; i++) {
            arguments[i] = command.get(i).getBytes(StandardCharsets.UTF_8);
        }
        boolean isFirstInPacket = lastSendNanos != context.scheduler().getNowNanos();
        lastSendNanos = context.scheduler().getNowNanos();
        callRouter(connection -> {
            if (isFirstInPacket) {
                connection.handleInputArrival();
            }
            connection.handleCommand(arguments);
        });
        context.scheduler().scheduleAction(routerSide == null ? latencyNanos : replyTimeoutNanos, () -> {
            if (callbacks.contains(tracedCallback)) {
                failCommands();
            }
        });
    }

    public void sendUnlessFailed(List<String> command, Consumer<Reply> onError, Consumer<Reply> onSuccess) {
        sendCommand(command, reply -> (reply.isError() ? onError : onSuccess).accept(reply));
    }

    /** Returns the last child that the router has announced. */
    public List<Integer> listAnnouncedShardIds() {
        return listPushes("shard").stream()
                .map(shardId -> Integer.parseInt(shardId.getText()))
                .toList();
    }

    /** Returns the value of each push with {@code name}, oldest first. */
    public List<Reply> listPushes(String name) {
        return pushes.stream()
                .filter(push -> push.getElement(0).getText().equals(name))
                .map(push -> push.getElement(1))
                .toList();
    }

    public void closeConnection() {
        callRouter(ClientConnection::handleClose);
        routerSide = null;
    }

    private void callRouter(Consumer<ClientConnection> call) {
        ClientConnection connection = routerSide;
        SimulatedProcess routerProcess = process;
        if (connection != null && routerProcess != null) {
            context.scheduler()
                    .scheduleAction(latencyNanos, () -> routerProcess.runEvent(() -> call.accept(connection)));
        }
    }

    private void failCommands() {
        closeConnection();
        while (!callbacks.isEmpty()) {
            callbacks.remove().accept(Reply.DISCONNECTED);
        }
    }

    private void receiveBytes(byte[] bytes) {
        if (routerSide == null) {
            return;
        }
        parser.appendBytes(Unpooled.wrappedBuffer(bytes));
        while (parser.parseNextReply()) {
            if (parser.isPush()) {
                pushes.add(Reply.convertValue(parser.readValue()));
                continue;
            }
            Reply reply = Reply.convertValue(parser.readValue());
            if (callbacks.isEmpty()) {
                throw new InvariantViolation("SingleAnswerPerRequest", host + " sent the extra reply " + reply);
            }
            callbacks.remove().accept(reply);
        }
    }

    private final class Channel implements ClientChannel {
        @Override
        public void writeBytes(byte[] bytes) {
            context.scheduler().scheduleAction(latencyNanos, () -> receiveBytes(bytes));
        }

        @Override
        public void closeChannel() {
            context.scheduler().scheduleAction(latencyNanos, RouterConnection.this::failCommands);
        }
    }
}
