package io.shardgate.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.shardgate.cli.text.CliException;
import io.shardgate.cli.text.Output;
import io.shardgate.cli.text.Table;
import io.shardgate.client.ClientSettings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Adds up the {@code HOTTAGS} replies of all routers. A router that does not answer is named, and the others still count. */
@Command(name = "hot-keys", description = "Show the busiest hash tags of the last seconds, with a client of each.")
public final class HotKeysCommand implements Callable<Integer> {
    private static final int MAX_CONNECTION_COUNT = 32;

    private record TagLoad(ByteBuffer tag, long shardId, long readRate, long writeRate, String client) {
        long getRate() {
            return readRate + writeRate;
        }

        TagLoad addLoad(TagLoad other) {
            return new TagLoad(
                    tag,
                    shardId,
                    readRate + other.readRate,
                    writeRate + other.writeRate,
                    other.getRate() > getRate() ? other.client : client);
        }
    }

    @Mixin
    private RankingOptions options;

    @Mixin
    private AdminOptions admin;

    @Override
    public Integer call() throws IOException, InterruptedException {
        options.checkRowCount();
        ClientSettings settings = options.createSettings(admin);
        if (options.shardId != null) {
            var _ = options.loadShards(admin);
        }
        Map<ByteBuffer, TagLoad> loadsByTag = new HashMap<>();
        ObjectNode json = Output.createObject();
        ArrayNode errors = json.putArray("routerErrors");
        try (ExecutorService executor = Executors.newFixedThreadPool(MAX_CONNECTION_COUNT)) {
            for (Future<List<TagLoad>> result : executor.invokeAll(settings.getRouters().stream()
                    .<Callable<List<TagLoad>>>map(address -> () -> readLoads(settings, address))
                    .toList())) {
                try {
                    result.get().forEach(load -> loadsByTag.merge(load.tag(), load, TagLoad::addLoad));
                } catch (ExecutionException e) {
                    errors.add(requireNonNull(e.getCause()).getMessage());
                }
            }
        }
        if (errors.size() == settings.getRouters().size()) {
            throw new CliException("no router answered: " + errors.get(0).asString());
        }
        errors.forEach(error -> System.err.println("shardgate: a router is not counted: " + error.asString()));
        Table table = new Table("TAG", "SHARD", "READS/S", "WRITES/S", "CLIENT");
        ArrayNode rows = json.putArray("tags");
        for (TagLoad load : loadsByTag.values().stream()
                .sorted(Comparator.comparingLong(TagLoad::getRate).reversed())
                .limit(options.rowCount)
                .toList()) {
            String tag = UTF_8.decode(load.tag()).toString();
            table.addRow(tag, load.shardId(), load.readRate(), load.writeRate(), load.client());
            rows.addObject()
                    .put("tag", tag)
                    .put("shard", load.shardId())
                    .put("readsPerSecond", load.readRate())
                    .put("writesPerSecond", load.writeRate())
                    .put("client", load.client());
        }
        admin.printResult(json, table.toString());
        return 0;
    }

    private List<TagLoad> readLoads(ClientSettings settings, InetSocketAddress address)
            throws IOException, InterruptedException {
        try (RouterLink link = new RouterLink(settings, address)) {
            List<?> rows = options.shardId == null
                    ? link.readArray("HOTTAGS")
                    : link.readArray("HOTTAGS", options.shardId.toString());
            return rows.stream().map(row -> parseLoad((List<?>) row)).toList();
        }
    }

    private static TagLoad parseLoad(List<?> fields) {
        return new TagLoad(
                ByteBuffer.wrap((byte[]) fields.get(0)),
                (Long) fields.get(1),
                (Long) fields.get(2),
                (Long) fields.get(3),
                (new String((byte[]) fields.get(4), UTF_8) + " " + new String((byte[]) fields.get(5), UTF_8)).strip());
    }
}
