package io.shardgate.bench.load;

import io.shardgate.bench.driver.Outcome;
import io.shardgate.bench.driver.Request;
import io.shardgate.bench.driver.Request.RequestType;
import io.shardgate.bench.history.Operation.Kind;
import io.shardgate.bench.load.LoadContext.GameSession;
import io.shardgate.bench.load.SmallPlayerWorker.Population;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Stream;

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
            ActivePlayers activePlayers = stream.activePlayers();
            Supplier<Worker> factory;
            if (activePlayers == null) {
                Population population = Population.createPopulation(context, stream);
                factory = () -> new SmallPlayerWorker(context, stream, population);
            } else {
                factory = () -> new RealPlayerWorker(context, stream, activePlayers);
            }
            Stream.generate(factory).limit(stream.threadCount()).forEach(workers::add);
        }
    }

    /** Creates this generator's share of the players, and returns the size of those that did not exist. */
    public long createPlayers(int generatorCount) throws IOException, InterruptedException {
        // Sending and reading every real player of an earlier run again would take as long as the first load.
        boolean isReused = context.dataset.hasRealPlayers() && requests.probePlayer(-1 - context.generatorIndex);
        BitSet ownIds = new BitSet();
        for (LoadStream stream : streams) {
            for (int index = context.generatorIndex; index < stream.playerIds().length; index += generatorCount) {
                ownIds.set(stream.playerIds()[index]);
            }
        }
        int[] playerIds = ownIds.stream().toArray();
        LongAdder createdBytes = new LongAdder();
        requests.runTasks("create the players", playerIds.length, index -> {
            int playerId = playerIds[index];
            if (!isReused || !requests.probePlayer(playerId)) {
                createdBytes.add(requests.createPlayer(playerId) ? context.dataset.estimatePlayerBytes(playerId) : 0);
                synchronized (createdPlayerIds) {
                    createdPlayerIds.set(playerId);
                }
            }
        });
        return createdBytes.sum();
    }

    /** Waits until every generator has created its players. */
    public void awaitGenerators(int generatorCount, Duration timeout) throws IOException, InterruptedException {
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
        for (Worker worker : workers) {
            worker.prepareSessions(requests);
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
