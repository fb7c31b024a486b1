package io.shardgate.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardgate.cli.admin.TagSizes.TagSize;
import io.shardgate.cli.text.Output;
import io.shardgate.cli.text.ProgressLine;
import io.shardgate.cli.text.Table;
import io.shardgate.cli.text.Units;
import io.shardgate.protocol.SlotRange;
import io.shardgate.protocol.command.PoolTable;
import io.shardgate.protocol.command.ScanCursors;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Measures every key of the selected shards through one connection, one page at a time, so that its load stays that of one client. */
@Command(name = "large-keys", description = "Read every key of a shard, or of all, and show the largest hash tags.")
public final class LargeKeysCommand implements Callable<Integer> {
    private static final byte[] MEMORY = "MEMORY".getBytes(UTF_8);
    private static final byte[] USAGE = "USAGE".getBytes(UTF_8);

    @Mixin
    private RankingOptions options;

    @Mixin
    private AdminOptions admin;

    private long keyCount;

    @Override
    public Integer call() throws IOException, InterruptedException {
        options.checkRowCount();
        PoolTable pools = options.loadShards(admin);
        List<TagSize> largestSizes = List.of();
        try (RouterLink link = RouterLink.connectToAny(options.createSettings(admin))) {
            for (int shardId : options.shardId == null ? pools.listShardIds() : List.of(options.shardId)) {
                largestSizes = TagSizes.selectLargest(
                        Stream.concat(largestSizes.stream(), measureShard(link, pools, shardId).stream()),
                        options.rowCount);
            }
        }
        ProgressLine.TERMINAL.eraseLine();
        printSizes(largestSizes);
        return 0;
    }

    private List<TagSize> measureShard(RouterLink link, PoolTable pools, int shardId)
            throws IOException, InterruptedException {
        TagSizes sizes = new TagSizes(shardId, options.rowCount);
        SlotRange slots = pools.getSlots(shardId);
        link.scanKeys(
                pools.getPoolOfShard(shardId).index(),
                ScanCursors.computePosition(slots.firstSlot(), 0),
                ScanCursors.computePosition(slots.lastSlot(), -1),
                page -> {
                    List<byte[]> keys = page.stream()
                            .filter(key -> pools.computeShardId(key) == shardId)
                            .toList();
                    List<@Nullable Object> replies = link.executeCommands(keys.stream()
                            .map(key -> new byte[][] {MEMORY, USAGE, key})
                            .toList());
                    for (int index = 0; index < keys.size(); index++) {
                        // The reply is null for a key that was deleted after the scan.
                        if (replies.get(index) instanceof Long byteCount) {
                            sizes.addKey(keys.get(index), byteCount);
                            keyCount++;
                        }
                    }
                    ProgressLine.TERMINAL.showText("Shard " + shardId + "; " + keyCount + " keys measured");
                });
        return sizes.listLargest();
    }

    private void printSizes(List<TagSize> sizes) {
        ObjectNode json = Output.createObject().put("keyCount", keyCount);
        ArrayNode rows = json.putArray("tags");
        Table table = new Table("TAG", "SHARD", "SIZE", "KEYS", "LARGEST KEY", "ITS SIZE");
        for (TagSize size : sizes) {
            String tag = UTF_8.decode(size.tag()).toString();
            String key = UTF_8.decode(size.largestKey()).toString();
            table.addRow(
                    tag,
                    size.shardId(),
                    Units.formatSize(size.byteCount()),
                    size.keyCount(),
                    key,
                    Units.formatSize(size.largestKeyBytes()));
            rows.addObject()
                    .put("tag", tag)
                    .put("shard", size.shardId())
                    .put("bytes", size.byteCount())
                    .put("keyCount", size.keyCount())
                    .put("largestKey", key)
                    .put("largestKeyBytes", size.largestKeyBytes());
        }
        admin.printResult(json, table.toString());
    }
}
