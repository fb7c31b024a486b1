package io.shardgate.bench.load;

import io.shardgate.bench.driver.Outcome;
import io.shardgate.bench.driver.Request;
import io.shardgate.bench.driver.Request.RequestType;
import io.shardgate.bench.history.Operation.Kind;
import io.shardgate.bench.load.LoadContext.GameSession;
import io.shardgate.bench.load.Worker.Population;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Creates the players of some streams, runs their workers, and reads them at the end. */
public final class LoadGenerator {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private final LoadContext context;
    private final List<LoadStream> streams;
    private final BlockingRequests requests;
    private final List<Worker> workers = new ArrayList<>();

    private final BitSet createdPlayerIds = new BitSet();

    public LoadGenerator(LoadContext context, List<LoadStream> streams, BlockingRequests requests) {
        this.context = context;
        this.streams = streams;
        this.requests = requests;
        for (LoadStream stream : streams) {
            int sessionCount = Math.ceilDiv(stream.sessionCount(), stream.threadCount());
            double exponent = stream.mix().zipfExponent();
            Population population = new Population(
                    Arrays.stream(stream.playerIds())
                            .map(context::computeShardId)
                            .toArray(),
                    sessionCount,
                    new ZipfSampler(sessionCount, exponent),
                    new ZipfSampler(stream.playerIds().length, exponent));
            for (int index = 0; index < stream.threadCount(); index++) {
                workers.add(new Worker(context, stream, population));
            }
        }
    }

    /** Creates this generator's share of the players, and waits until every generator has done so. */
    public void createPlayers(int generatorCount, Duration timeout) throws IOException, InterruptedException {
        for (LoadStream stream : streams) {
            int[] playerIds = stream.playerIds();
            int[] ownIds = new int[Math.ceilDiv(playerIds.length - context.generatorIndex, generatorCount)];
            Arrays.setAll(ownIds, index -> playerIds[index * generatorCount + context.generatorIndex]);
            Arrays.stream(ownIds).forEach(createdPlayerIds::set);
            requests.runTasks("create the players", ownIds.length, index -> requests.createPlayer(ownIds[index]));
        }
        // The player with the ID -1 - n marks that generator n has finished.
        requests.createPlayer(-1 - context.generatorIndex);
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        GameSession session = context.createSession(context.driver);
        for (int index = 0; index < generatorCount; index++) {
            while (requests.runOperation(null, RequestType.READ_PROFILE, session, -1 - index, null)
                            .outcome()
                    == Outcome.MISSING) {
                if (System.nanoTime() - deadlineNanos >= 0) {
                    throw new IOException("generatorIndex=" + index + " has not created its players of dataset="
                            + context.dataset.getParameters().name() + " within " + timeout.toSeconds() + " s");
                }
                Thread.sleep(POLL_INTERVAL.multipliedBy(10));
            }
        }
    }

    public void prepareSessions() throws IOException, InterruptedException {
        for (LoadStream stream : streams) {
            for (Worker worker : workers) {
                if (stream.areSessionsPrepared() && worker.getStreamName().equals(stream.name())) {
                    worker.prepareSessions(requests);
                }
            }
        }
    }

    public void startLoad() {
        workers.forEach(worker -> worker.thread.start());
    }

    /** Stops sending, and returns the number of requests that were due and were never sent. */
    public long stopLoad() throws IOException, InterruptedException {
        workers.forEach(Worker::stopLoad);
        for (Worker worker : workers) {
            worker.thread.join();
            if (worker.failure != null) {
                throw new IOException(
                        "the load of stream=" + worker.getStreamName() + " ended early: " + worker.failure,
                        worker.failure);
            }
        }
        return workers.stream().mapToLong(Worker::countUnsentRequests).sum();
    }

    public void awaitAnswers(Duration timeout) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (countInFlightRequests() > 0) {
            if (System.nanoTime() - deadlineNanos >= 0) {
                throw new IOException("the driver has not completed " + countInFlightRequests() + " requests within "
                        + timeout.toSeconds() + " s");
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    public int countInFlightRequests() {
        return workers.stream().mapToInt(worker -> worker.inFlightCount.get()).sum();
    }

    /** Resends the purchases with unknown outcomes, and then reads the created and touched players and {@code extraPlayerIds}. */
    public void readFinalStates(BitSet extraPlayerIds) throws IOException, InterruptedException {
        List<Request> unknownPurchases = new ArrayList<>();
        BitSet playerIds = (BitSet) extraPlayerIds.clone();
        playerIds.or(createdPlayerIds);
        for (Worker worker : workers) {
            unknownPurchases.addAll(worker.unknownPurchases);
            playerIds.or(worker.touchedPlayerIds);
        }
        requests.runTasks("resend the unknown purchases", unknownPurchases.size(), index -> {
            Request request = unknownPurchases.get(index);
            GameSession session = context.createSession(context.driver);
            requests.runOperation(Kind.RESEND, RequestType.PURCHASE, session, request.playerId, request.getPurchase());
        });
        requests.readFinalStates(playerIds.stream().toArray());
    }
}
