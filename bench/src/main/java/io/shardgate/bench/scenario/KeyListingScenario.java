package io.shardgate.bench.scenario;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.shardgate.bench.load.LoadStream;
import io.shardgate.bench.load.Measurements;
import io.shardgate.bench.report.BenchReport;
import io.shardgate.bench.report.Check;
import io.shardgate.protocol.Slots;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Lists single players' keys with {@code SCAN}, in a slot that is as full as with 40 million players. */
final class KeyListingScenario implements Scenario {
    private static final int PLAYERS_PER_SLOT = 2441;
    private static final int LISTED_PLAYER_COUNT = 5;
    private static final String LISTING_STREAM = "listing";
    private static final String END_CURSOR = "0";

    private int maxCallCount;

    @Override
    public List<LoadStream> createStreams(BenchRun run) {
        ClientCalls.requireJavaClient(run);
        return List.of(GameScenario.createGameStream(run, 0, 0));
    }

    @Override
    public void runPhases(BenchRun run) throws IOException, InterruptedException {
        ClientCalls calls = new ClientCalls(run);
        String datasetName = run.getContext().dataset.getParameters().name();
        List<String> tags = LongStream.range(0, Long.MAX_VALUE)
                .mapToObj(index -> datasetName + "-" + index)
                .filter(tag -> Slots.computeSlot(tag.getBytes(US_ASCII)) == 0)
                .limit(PLAYERS_PER_SLOT)
                .toList();
        run.requests.runTasks("fill a slot", tags.size(), index -> {
            for (String key : listKeys(tags.get(index))) {
                calls.expectReply("OK", "HMSET", key, "owner", index);
            }
        });
        Measurements measurements = run.beginPhase("listings").getExtraMeasurements(LISTING_STREAM);
        for (String tag : tags.subList(0, LISTED_PLAYER_COUNT)) {
            long startNanos = System.nanoTime();
            maxCallCount = Math.max(maxCallCount, scanKeys(calls, tag));
            Measurements.recordNanos(measurements.readMicros, System.nanoTime() - startNanos);
        }
    }

    @Override
    public List<Check> evaluateChecks(BenchRun run, BenchReport report) {
        return List.of(Check.createRequirement("SCAN calls that list one player's keys", maxCallCount, 1));
    }

    /** Checks that a scan returns exactly the player's keys, and returns the number of its calls. */
    private static int scanKeys(ClientCalls calls, String tag) throws IOException, InterruptedException {
        Set<Object> keys = new HashSet<>();
        String cursor = END_CURSOR;
        int callCount = 0;
        do {
            Object reply = calls.executeCommand("SCAN", cursor, "MATCH", "{" + tag + "}:*");
            if (!(reply instanceof List<?> parts && parts.size() == 2 && parts.getLast() instanceof List<?> page)) {
                throw new IOException("SCAN got unexpected reply=" + reply);
            }
            keys.addAll(page);
            cursor = parts.getFirst().toString();
            callCount++;
        } while (!cursor.equals(END_CURSOR));
        if (!keys.equals(Set.<Object>copyOf(listKeys(tag)))) {
            throw new IOException("SCAN listed keys=" + keys + ", expected " + listKeys(tag));
        }
        return callCount;
    }

    private static Set<String> listKeys(String tag) {
        return Stream.of("profile", "inventory", "save", "settings")
                .map(suffix -> "{" + tag + "}:" + suffix)
                .collect(Collectors.toSet());
    }
}
