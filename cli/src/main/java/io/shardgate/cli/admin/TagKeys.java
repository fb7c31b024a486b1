package io.shardgate.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.shardgate.bench.driver.PipelinedConnection;
import io.shardgate.cli.text.CliException;
import io.shardgate.client.ClientSettings;
import io.shardgate.commands.keyspace.RowKeys;
import io.shardgate.protocol.RespReplyParser;
import io.shardgate.protocol.command.ScanCursors;
import io.shardgate.server.history.HashTag;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Lists the keys of one hash tag in a running cluster. A tag may be anywhere in a key, so no pattern selects them, and the client
 * library scans only by pattern. They are adjacent in the order of cursors.
 */
final class TagKeys {
    private record KeyPage(long nextCursor, List<byte[]> keys) {}

    private TagKeys() {}

    static List<byte[]> listKeys(ClientSettings settings, int poolIndex, HashTag tag)
            throws IOException, InterruptedException {
        List<byte[]> keys = new ArrayList<>();
        EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        try (PipelinedConnection connection =
                new PipelinedConnection(settings, eventLoops.next(), TagKeys::decodePage)) {
            long cursor = computeCursor(poolIndex, tag, false);
            do {
                byte[][] command = Stream.of("SCAN", Long.toString(cursor), "COUNT", "100")
                        .map(text -> text.getBytes(UTF_8))
                        .toArray(byte[][]::new);
                Object reply =
                        connection.executeCommands(List.<byte[][]>of(command)).getFirst();
                if (!(reply instanceof KeyPage page)) {
                    throw new CliException("cannot list the tag's keys: " + reply);
                }
                cursor = page.nextCursor();
                page.keys().stream().filter(tag::isTagOf).forEach(keys::add);
            } while (cursor != 0 && cursor <= computeCursor(poolIndex, tag, true));
        } finally {
            var _ = eventLoops.shutdownGracefully();
        }
        return keys;
    }

    private static Object decodePage(RespReplyParser reply) {
        if (reply.isError()) {
            return reply.readError();
        }
        reply.readElementCount();
        return new KeyPage(Long.parseLong(reply.readString()), LiveTag.readStrings(reply));
    }

    private static long computeCursor(int poolIndex, HashTag tag, boolean isLast) {
        return ScanCursors.addPoolIndex(
                ScanCursors.convertToKeyCursor(RowKeys.computeTagPosition(tag.text(), isLast)), poolIndex);
    }
}
