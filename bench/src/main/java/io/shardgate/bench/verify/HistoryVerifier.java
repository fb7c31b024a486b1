package io.shardgate.bench.verify;

import io.shardgate.bench.driver.Dataset;
import io.shardgate.bench.history.HistoryHeader;
import io.shardgate.bench.history.HistoryReader;
import io.shardgate.bench.history.Operation;
import io.shardgate.protocol.ShardIds;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Checks the histories of one run against the promises. Every promise concerns one shard, so the files are read in
 * several passes, each of which holds as many shards as fit the heap and checks them in parallel.
 */
public final class HistoryVerifier {
    /** The generator index of reads that began after every history had ended. */
    public static final int LIVE_GENERATOR_INDEX = -1;

    private static final long HEAP_BYTES_PER_OPERATION = 500;

    private final List<Path> paths;
    private final boolean isPartialAllowed;
    private final HistoryHeader header;
    private final long[] operationCountsByShard;
    private final BitSet playerIds = new BitSet();
    private boolean isPartial;
    private long operationCount;

    /**
     * Reads the histories once, and checks that they are well-formed and from one run.
     *
     * @param isPartialAllowed accepts truncated files and missing generators
     */
    public HistoryVerifier(List<Path> paths, boolean isPartialAllowed) throws IOException {
        this.paths = paths;
        this.isPartialAllowed = isPartialAllowed;
        header = readHeader(paths.getFirst());
        checkHeaders();
        operationCountsByShard = new long[header.shardCount()];
        readOperations(operation -> {
            operationCount++;
            operationCountsByShard[ShardIds.getRootId(operation.shardId())]++;
            playerIds.set(operation.playerId());
        });
    }

    public HistoryHeader getHeader() {
        return header;
    }

    /** Returns every player that an operation names. */
    public int[] listPlayerIds() {
        return playerIds.stream().toArray();
    }

    /** {@code liveReads} have {@link #LIVE_GENERATOR_INDEX}, and may be empty. */
    public Verdict verifyHistories(List<Operation> liveReads) throws IOException {
        return verifyHistories(liveReads, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_OPERATION);
    }

    Verdict verifyHistories(List<Operation> liveReads, long maxOperationsPerPass) throws IOException {
        Findings findings = new Findings();
        for (int firstShardId = 0; firstShardId < header.shardCount(); ) {
            int endShardId = firstShardId + 1;
            long passCount = operationCountsByShard[firstShardId];
            while (endShardId < header.shardCount()
                    && passCount + operationCountsByShard[endShardId] <= maxOperationsPerPass) {
                passCount += operationCountsByShard[endShardId++];
            }
            try {
                checkShards(firstShardId, endShardId, liveReads, findings);
            } catch (OutOfMemoryError e) {
                throw new IOException(
                        "the heap is too small for the " + passCount + " operations of shards " + firstShardId + " to "
                                + (endShardId - 1) + "; run verify with -Xmx"
                                + ((passCount * HEAP_BYTES_PER_OPERATION) >> 20) + "m",
                        e);
            }
            firstShardId = endShardId;
        }
        return findings.createVerdict(isPartial, paths.size(), operationCount, liveReads.size());
    }

    private void checkShards(int firstShardId, int endShardId, List<Operation> liveReads, Findings findings)
            throws IOException {
        List<List<Operation>> shards = new ArrayList<>();
        for (int shardId = firstShardId; shardId < endShardId; shardId++) {
            shards.add(new ArrayList<>());
        }
        Consumer<Operation> collector = operation -> {
            if (ShardIds.getRootId(operation.shardId()) >= firstShardId
                    && ShardIds.getRootId(operation.shardId()) < endShardId) {
                shards.get(ShardIds.getRootId(operation.shardId()) - firstShardId)
                        .add(operation);
            }
        };
        readOperations(collector);
        liveReads.forEach(collector);
        ContentChecker contentChecker =
                new ContentChecker(new Dataset(header.dataset()), header.generatorIndex(), findings);
        shards.parallelStream()
                .forEach(operations -> new ShardChecker(operations, isPartial, findings).checkShard(contentChecker));
    }

    private void readOperations(Consumer<Operation> visitor) throws IOException {
        for (Path path : paths) {
            try (HistoryReader reader = new HistoryReader(path)) {
                isPartial |= !reader.readOperations(isPartialAllowed, visitor);
            }
        }
    }

    private void checkHeaders() throws IOException {
        Map<Integer, Path> pathsByGenerator = new HashMap<>();
        for (Path path : paths) {
            HistoryHeader other = readHeader(path);
            if (!other.dataset().equals(header.dataset())
                    || other.shardCount() != header.shardCount()
                    || other.generatorCount() != header.generatorCount()) {
                throw new IOException("histories are from different runs: " + paths.getFirst() + " has " + header
                        + ", and " + path + " has " + other);
            }
            Path duplicate = pathsByGenerator.put(other.generatorIndex(), path);
            if (duplicate != null) {
                throw new IOException("histories " + duplicate + " and " + path + " both have generatorIndex="
                        + other.generatorIndex());
            }
        }
        isPartial = paths.size() < header.generatorCount();
        if (isPartial && !isPartialAllowed) {
            throw new IOException(
                    "the run has generatorCount=" + header.generatorCount() + ", but only the histories of"
                            + " generators " + pathsByGenerator.keySet() + " were given; pass all, or --allow-partial");
        }
    }

    private static HistoryHeader readHeader(Path path) throws IOException {
        try (HistoryReader reader = new HistoryReader(path)) {
            return reader.getHeader();
        }
    }
}
