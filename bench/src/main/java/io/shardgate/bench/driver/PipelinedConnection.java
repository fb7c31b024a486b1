package io.shardgate.bench.driver;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoop;
import io.shardgate.client.ClientSettings;
import io.shardgate.client.RespConnection;
import io.shardgate.protocol.RespReplyParser;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A blocking RESP2 connection to the first router of its settings, for one thread. It does not retry or reconnect. */
public final class PipelinedConnection extends RespConnection implements AutoCloseable {
    private final EventLoop eventLoop;
    private final Function<RespReplyParser, @Nullable Object> decoder;
    private final long timeoutNanos;
    private final CompletableFuture<Boolean> opened = new CompletableFuture<>();
    private CompletableFuture<List<@Nullable Object>> result = new CompletableFuture<>();
    private List<@Nullable Object> replies = new ArrayList<>();
    private int expectedCount;
    private @Nullable String closeError;

    public PipelinedConnection(ClientSettings settings, EventLoop eventLoop) {
        this(settings, eventLoop, RespReplyParser::readValue);
    }

    public PipelinedConnection(
            ClientSettings settings, EventLoop eventLoop, Function<RespReplyParser, @Nullable Object> decoder) {
        this(settings, settings.getRouters().getFirst(), eventLoop, decoder);
    }

    public PipelinedConnection(
            ClientSettings settings,
            InetSocketAddress address,
            EventLoop eventLoop,
            Function<RespReplyParser, @Nullable Object> decoder) {
        super(settings, address);
        this.decoder = decoder;
        this.eventLoop = eventLoop;
        timeoutNanos = settings.getCallTimeout().toNanos();
        eventLoop.execute(() -> openConnection(eventLoop));
    }

    /** Sends all {@code commands} at once, and returns their decoded replies, by default as {@link RespReplyParser#readValue} does. */
    public List<@Nullable Object> executeCommands(List<byte[][]> commands) throws IOException, InterruptedException {
        CompletableFuture<List<@Nullable Object>> future = new CompletableFuture<>();
        try {
            opened.get(timeoutNanos, TimeUnit.NANOSECONDS);
            eventLoop.execute(() -> sendCommands(commands, future));
            return future.get(timeoutNanos, TimeUnit.NANOSECONDS);
        } catch (ExecutionException e) {
            throw new IOException(requireNonNull(e.getCause()).getMessage(), e);
        } catch (TimeoutException e) {
            throw new IOException("router " + getAddress() + " did not answer within the operation timeout", e);
        }
    }

    private void sendCommands(List<byte[][]> commands, CompletableFuture<List<@Nullable Object>> future) {
        if (closeError != null) {
            future.completeExceptionally(new IOException(closeError));
            return;
        }
        result = future;
        replies = new ArrayList<>();
        expectedCount = commands.size();
        for (byte[][] arguments : commands) {
            getOutput().writeArrayHeader(arguments.length);
            for (byte[] argument : arguments) {
                getOutput().writeBulkString(argument);
            }
        }
        flushOutput();
    }

    @Override
    protected void handleOpen() {
        opened.complete(true);
    }

    @Override
    protected void handleReply(RespReplyParser reply) {
        replies.add(decoder.apply(reply));
        if (replies.size() == expectedCount) {
            result.complete(replies);
        }
    }

    @Override
    protected void handleProgress() {}

    @Override
    protected void handleClose(String errorText) {
        closeError = errorText;
        opened.completeExceptionally(new IOException(errorText));
        result.completeExceptionally(new IOException(errorText));
    }

    @Override
    public void close() {
        eventLoop.execute(() -> disconnectRouter("the benchmark has ended"));
    }
}
