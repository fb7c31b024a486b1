package io.shardgate.simulator.workload;

import static io.shardgate.simulator.runtime.Durations.MICROSECOND;
import static io.shardgate.simulator.runtime.Durations.MILLISECOND;

import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterHost;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.runtime.SeededRandom;
import io.shardgate.simulator.runtime.SimulationContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/** An open loop of random, checked operations. Bursts concentrate the operations around faults and moves. */
public final class Workload {
    private static final int MAX_RUNNING_OPERATIONS = 40;
    private static final int MAX_IDLE_SESSIONS = 6;
    private static final int LARGE_BAG_FIELD_COUNT = 70;

    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private final SeededRandom random;
    private final Players players;
    private final PlainClient plainClient;
    private final List<Session> idleSessions = new ArrayList<>();
    private final List<SessionWrite> sentWrites = new ArrayList<>();
    private final List<OrderedWriter> orderedWriters = new ArrayList<>();
    private final double writeProbability;
    private double fullTokenProbability;
    private Player recentPlayer;
    private int runningCount;
    private int remainingBurstOperations;
    private boolean isStopped;

    public Workload(SimulatedCluster cluster, Players players) {
        this.cluster = cluster;
        this.context = cluster.getContext();
        this.random = context.random();
        this.players = players;
        this.plainClient = new PlainClient(players);
        this.writeProbability = random.nextDouble(0.2, 0.7);
        this.recentPlayer = players.getAllPlayers().getFirst();
    }

    /** Starts an operation every {@code meanIntervalNanos}, and allows {@code burstOperationCount} more in bursts. */
    public void startLoad(long meanIntervalNanos, int burstOperationCount) {
        remainingBurstOperations = burstOperationCount;
        scheduleArrival(meanIntervalNanos);
    }

    /** Needs {@link Players#countWrites}. */
    public void startSplitReaders() {
        cluster.getNetwork()
                .addObserver(new SplitReaders(cluster, players, () -> isStopped ? List.of() : idleSessions));
    }

    /** Makes the sessions' tokens so long that they evict entries. */
    public void fillTokens() {
        fullTokenProbability = random.nextDouble(0.1, 1);
    }

    /** Starts several operations soon, mostly on {@code shardId} unless it is -1. */
    public void startBurst(int shardId) {
        if (shardId >= 0) {
            recentPlayer = random.chooseElement(players.getShardPlayers(shardId));
        }
        long durationNanos = random.nextLogUniform(500 * MICROSECOND, 100 * MILLISECOND);
        int count = Math.min(remainingBurstOperations, random.nextInt(2, 16));
        remainingBurstOperations -= count;
        for (int i = 0; i < count; i++) {
            context.scheduler().scheduleAction(random.nextLong(durationNanos), this::startOperation);
        }
    }

    /** Stops new operations and retries. */
    public void stopLoad() {
        isStopped = true;
        orderedWriters.forEach(OrderedWriter::stopWrites);
    }

    /** Waits for the running operations. Then every router must accept a write and a fresh read of every shard. */
    public void checkFinalState() {
        cluster.waitUntilResolved(
                () -> runningCount == 0 ? Optional.empty() : Optional.of(runningCount + " operations have no reply"));
        List<RouterHost> routers = cluster.getRouters();
        List<String> problems = new ArrayList<>();
        for (Player player : players.getAllPlayers()) {
            routers.forEach(router -> writeAndRead(router, player, problems));
        }
        orderedWriters.forEach(writer -> writer.checkFinalState(problems));
        cluster.waitUntilResolved(() -> problems.stream().findFirst());
    }

    private void writeAndRead(RouterHost router, Player player, List<String> problems) {
        String problem = router + " cannot write and read " + player + " in shardId=" + player.shardId;
        problems.add(problem);
        Runnable retry = () -> context.scheduler().scheduleAction(100 * MILLISECOND, () -> {
            problems.remove(problem);
            writeAndRead(router, player, problems);
        });
        Session session = new Session(players);
        session.sendWrite(router, players.createWrite(player, Write.Kind.DEPOSIT, 1, false), writeReply -> {
            if (writeReply.isError()) {
                retry.run();
                return;
            }
            session.sendRead(router, player, true, true, readReply -> {
                if (readReply.isError()) {
                    retry.run();
                } else {
                    problems.remove(problem);
                }
            });
        });
    }

    private void scheduleArrival(long meanIntervalNanos) {
        if (!isStopped) {
            context.scheduler().scheduleAction(random.nextLong(2 * meanIntervalNanos), () -> {
                startOperation();
                scheduleArrival(meanIntervalNanos);
            });
        }
    }

    private void startOperation() {
        if (isStopped || runningCount >= MAX_RUNNING_OPERATIONS) {
            return;
        }
        runningCount++;
        Player player = choosePlayer();
        switch (random.nextInt(40)) {
            case 0, 1, 2, 3 -> plainClient.sendPipeline(chooseRouter(), createSteps(), _ -> endOperation("pipeline"));
            case 4, 5 -> plainClient.sendWatchedWrite(chooseRouter(), player, () -> endOperation("watchedWrite"));
            case 6 -> plainClient.scanProfile(this::chooseRouter, player, () -> endOperation("hashScan"));
            case 7 -> plainClient.scanKeys(this::chooseRouter, () -> endOperation("keyScan"));
            case 8 -> sendPipelinedWrites(takeSession(), player);
            case 9 ->
                plainClient.sendOrderedWrites(
                        chooseRouter(), player, random.nextBoolean(), () -> endOperation("orderedWrites"));
            case 10 -> plainClient.sendOrderedReads(chooseRouter(), player, () -> endOperation("orderedReads"));
            case 11 -> {
                orderedWriters.add(new OrderedWriter(
                        context, chooseRouter(), player.hashTag + ":ordered" + orderedWriters.size()));
                orderedWriters.getLast().startWrites();
                endOperation("orderedWriter");
            }
            default -> startSessionOperation(takeSession(), player);
        }
    }

    private void startSessionOperation(Session session, Player player) {
        if (random.nextBoolean(fullTokenProbability)) {
            session.fillToken(random);
        }
        session.setMultiplexed(random.nextBoolean(0.3));
        session.setPlainClient(!cluster.getSplitShardIds().isEmpty() && random.nextBoolean());
        if (!idleSessions.isEmpty() && random.nextBoolean(0.05)) {
            Session other = random.chooseElement(idleSessions);
            session.sendMerge(chooseRouter(), other, reply -> endSessionOperation(session, player, "merge", reply));
        } else if (!sentWrites.isEmpty() && random.nextBoolean(0.17)) {
            int age = (int) random.nextLogUniform(1, sentWrites.size());
            repeatWrite(session, sentWrites.get(sentWrites.size() - age));
        } else if (random.nextBoolean(writeProbability)) {
            sentWrites.add(createWrite(player));
            sendWrite(session, sentWrites.getLast(), "write");
        } else {
            sendRead(session, player);
        }
    }

    /** Sends {@code request} again, or asks for its outcome. */
    private void repeatWrite(Session session, SessionWrite request) {
        Player player = request.write.player;
        switch (request.hasReply() ? random.nextInt(5) : -1) {
            case 0 -> {
                // A router that reaches only a deposed primary gets both answers from it.
                RouterHost router = chooseRouter();
                session.sendCancellation(router, request, cancellation -> {
                    Commands.countReply(context, "cancellation", cancellation);
                    session.sendRead(
                            router, player, false, false, reply -> endSessionOperation(session, player, "read", reply));
                });
            }
            case 1 ->
                session.sendReplyRead(
                        chooseRouter(), request, reply -> endSessionOperation(session, player, "replyRead", reply));
            default -> sendWrite(session, request, "duplicate");
        }
    }

    /** A few of the writes repeat a recent request ID, which may be of the same pipeline. */
    private void sendPipelinedWrites(Session session, Player player) {
        List<SessionWrite> requests = new ArrayList<>();
        for (int i = random.nextInt(3, 7); i > 0; i--) {
            if (sentWrites.isEmpty() || random.nextBoolean(0.85)) {
                sentWrites.add(createWrite(player));
            }
            requests.add(sentWrites.getLast());
        }
        session.sendPipelinedWrites(chooseRouter(), requests, () -> endOperation("sessionPipeline"));
    }

    private SessionWrite createWrite(Player player) {
        boolean canExpire = random.nextBoolean(0.7);
        return switch (random.nextInt(10)) {
            case 0, 1, 2 -> players.createWrite(player, Write.Kind.DEPOSIT, random.nextInt(100), canExpire);
            case 3 -> players.createWrite(player, Write.Kind.UPDATE_LABEL, random.nextInt(2), canExpire);
            case 4 -> {
                int fieldCount = random.nextBoolean(0.3) ? LARGE_BAG_FIELD_COUNT : random.nextInt(3);
                yield players.createWrite(player, Write.Kind.REPLACE_BAG, fieldCount, canExpire);
            }
            default -> players.createWrite(player, Write.Kind.PURCHASE, random.nextInt(100), canExpire);
        };
    }

    /** A write that is abandoned after TRYAGAIN shows whether that attempt really is never applied. */
    private void sendWrite(Session session, SessionWrite request, String name) {
        session.sendWrite(chooseRouter(), request, reply -> {
            if (!reply.isError() && !isStopped && !cluster.getSplitShardIds().isEmpty() && random.nextBoolean(0.3)) {
                readOnEachRouter(session, request.write.player);
            }
            if (reply.isError() && !reply.hasErrorPrefix("REQIDEXPIRED") && !isStopped && random.nextBoolean(0.6)) {
                Commands.countReply(context, name, reply);
                long delayNanos = random.nextLogUniform(MICROSECOND, 300 * MILLISECOND);
                context.scheduler().scheduleAction(delayNanos, () -> sendWrite(session, request, "retry"));
            } else {
                endSessionOperation(session, request.write.player, name, reply);
            }
        });
    }

    /** One of the routers may have missed a split that the token names. */
    private void readOnEachRouter(Session session, Player player) {
        for (RouterHost router : cluster.getRouters()) {
            Session copy = session.createCopy();
            copy.setMultiplexed(random.nextBoolean(0.3));
            sendRead(router, copy, player, (name, reply) -> Commands.countReply(context, name, reply));
        }
    }

    private void sendRead(Session session, Player player) {
        sendRead(chooseRouter(), session, player, (name, reply) -> endSessionOperation(session, player, name, reply));
    }

    /** {@code callback} also gets the name of the chosen kind of read. */
    private void sendRead(RouterHost router, Session session, Player player, BiConsumer<String, Reply> callback) {
        if (players.areWritesCounted && random.nextBoolean(0.25)) {
            Player other = random.chooseElement(
                    random.nextBoolean(0.7) ? players.getShardPlayers(player.shardId) : players.getAllPlayers());
            session.sendMultiSlotRead(router, List.of(other, player), reply -> callback.accept("multiSlotRead", reply));
            return;
        }
        session.sendRead(
                router,
                player,
                random.nextBoolean(0.4),
                random.nextBoolean(0.2),
                reply -> callback.accept("read", reply));
    }

    /** A read that directly follows a reply is the most likely to find a replica that is behind. */
    private void endSessionOperation(Session session, Player player, String name, Reply reply) {
        Commands.countReply(context, name, reply);
        if (!isStopped && !reply.isError() && random.nextBoolean(0.3)) {
            session.setMultiplexed(random.nextBoolean(0.3));
            sendRead(random.nextBoolean(0.7) ? session : new Session(players), player);
            return;
        }
        runningCount--;
        if (idleSessions.size() < MAX_IDLE_SESSIONS) {
            idleSessions.add(session);
        }
    }

    private void endOperation(String name) {
        context.coverage().countEvent("client." + name);
        runningCount--;
    }

    private Session takeSession() {
        if (idleSessions.isEmpty() || random.nextBoolean(0.05)) {
            return new Session(players);
        }
        int index = random.nextInt(idleSessions.size());
        return random.nextBoolean(0.1) ? idleSessions.get(index).createCopy() : idleSessions.remove(index);
    }

    private List<PlainClient.Step> createSteps() {
        List<PlainClient.Step> steps = new ArrayList<>();
        for (int i = random.nextInt(6); i >= 0; i--) {
            steps.add(new PlainClient.Step(choosePlayer(), random.nextBoolean()));
        }
        return steps;
    }

    private Player choosePlayer() {
        Player player = random.nextBoolean(0.6) ? recentPlayer : random.chooseElement(players.getAllPlayers());
        if (random.nextBoolean(0.1)) {
            recentPlayer = player;
        }
        return player;
    }

    private RouterHost chooseRouter() {
        return random.chooseElement(cluster.getRouters());
    }
}
