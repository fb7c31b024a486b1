package io.shardgate.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.shardgate.bench.driver.PipelinedConnection;
import io.shardgate.client.ClientSettings;
import io.shardgate.protocol.RespReplyParser;
import io.shardgate.protocol.command.ScanCursors;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One plain connection to one router, for the commands that the client library lacks. A reply that is an error is thrown. */
final class RouterLink implements AutoCloseable {
    @FunctionalInterface
    interface PageVisitor {
        void visitKeys(List<byte[]> keys) throws IOException, InterruptedException;
    }

    private final EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final PipelinedConnection connection;

    RouterLink(ClientSettings settings, InetSocketAddress address) {
        connection = new PipelinedConnection(settings, address, eventLoops.next(), RespReplyParser::readBinaryValue);
    }

    /** Returns a link to the first router that answers. */
    static RouterLink connectToAny(ClientSettings settings) throws IOException, InterruptedException {
        String lastError = "";
        for (InetSocketAddress address : settings.getRouters()) {
            RouterLink link = new RouterLink(settings, address);
            try {
                link.executeCommands(List.<byte[][]>of(encodeCommand("PING")));
                return link;
            } catch (IOException e) {
                link.close();
                lastError = e.getMessage();
            }
        }
        throw new IOException("no router answered: " + lastError);
    }

    private static byte[][] encodeCommand(String... arguments) {
        return Stream.of(arguments).map(text -> text.getBytes(UTF_8)).toArray(byte[][]::new);
    }

    List<@Nullable Object> executeCommands(List<byte[][]> commands) throws IOException, InterruptedException {
        List<@Nullable Object> replies = commands.isEmpty() ? List.of() : connection.executeCommands(commands);
        for (Object reply : replies) {
            if (reply instanceof RespReplyParser.ErrorReply error) {
                throw new IOException(error.message());
            }
        }
        return replies;
    }

    /** Returns the reply of a command that replies with an array. */
    List<?> readArray(String... arguments) throws IOException, InterruptedException {
        return (List<?>) requireNonNull(
                executeCommands(List.<byte[][]>of(encodeCommand(arguments))).getFirst());
    }

    /** Visits the keys of a pool from {@code firstPosition} to {@code lastPosition}. The last page may have later keys too. */
    void scanKeys(int poolIndex, long firstPosition, long lastPosition, PageVisitor visitor)
            throws IOException, InterruptedException {
        long cursor = ScanCursors.addPoolIndex(ScanCursors.convertToKeyCursor(firstPosition), poolIndex);
        long lastCursor = ScanCursors.addPoolIndex(ScanCursors.convertToKeyCursor(lastPosition), poolIndex);
        do {
            List<?> page = readArray("SCAN", Long.toString(cursor), "COUNT", "100");
            cursor = ScanCursors.parseCursor((byte[]) page.getFirst());
            visitor.visitKeys(
                    ((List<?>) page.getLast()).stream().map(byte[].class::cast).toList());
        } while (cursor != 0 && cursor <= lastCursor);
    }

    @Override
    public void close() {
        connection.close();
        var _ = eventLoops.shutdownGracefully();
    }
}
