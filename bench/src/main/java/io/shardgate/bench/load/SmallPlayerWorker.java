package io.shardgate.bench.load;

import io.shardgate.bench.driver.Request.RequestType;
import io.shardgate.bench.history.Operation.Kind;
import io.shardgate.bench.load.LoadContext.GameSession;
import io.shardgate.bench.load.LoadContext.PlayerSet;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Chooses the requests of small players. It acts as a game server with its own session for each player. */
final class SmallPlayerWorker extends Worker {
    private static final int MAX_RECENT_WRITER_COUNT = 1 << 16;

    private final Population population;
    private final @Nullable GameSession[] sessions;
    private final RecentWriters recentWriters;

    /** What the workers of a stream share. */
    record Population(
            AtomicReference<PlayerSet> players,
            int sessionsPerWorker,
            ZipfSampler sessionRanks,
            ZipfSampler playerRanks) {
        static Population createPopulation(LoadContext context, LoadStream stream) {
            int sessionCount = Math.ceilDiv(stream.sessionCount(), stream.threadCount());
            double exponent = stream.mix().zipfExponent();
            context.replacePlayers(stream.name(), stream.playerIds());
            return new Population(
                    context.getPlayers(stream.name()),
                    sessionCount,
                    new ZipfSampler(sessionCount, exponent),
                    new ZipfSampler(stream.playerIds().length, exponent));
        }
    }

    SmallPlayerWorker(LoadContext context, LoadStream stream, Population population) {
        super(context, stream);
        this.population = population;
        sessions = new GameSession[population.sessionsPerWorker];
        double rate = stream.rate() / stream.threadCount();
        recentWriters = new RecentWriters(
                rate == 0 ? 1024 : Math.clamp((long) (rate * mix.writeShare()), 16, MAX_RECENT_WRITER_COUNT));
    }

    @Override
    void prepareSessions(BlockingRequests requests) throws IOException, InterruptedException {
        if (stream.areSessionsPrepared()) {
            requests.runTasks("start sessions", sessions.length, index -> {
                Target target = createTarget(index, index);
                requests.runOperation(
                        Kind.SESSION_READ, RequestType.READ_PROFILE, target.session(), target.playerId(), null);
            });
        }
    }

    @Override
    void sendWrite() {
        int sessionIndex = population.sessionRanks.drawRank(random);
        Target target = createTarget(sessionIndex, sessionIndex);
        submitPurchase(target, createPurchase(), () -> createResendTarget(sessionIndex, target), answer -> {
            if (mix.recentReadShare() > 0 && !answer.outcome().isError()) {
                recentWriters.addWriter(sessionIndex, System.nanoTime());
            }
            return answer;
        });
    }

    @Override
    void sendRead() {
        double choice = random.nextDouble() - mix.recentReadShare();
        int sessionIndex = choice < 0 ? recentWriters.drawWriter(random, System.nanoTime()) : -1;
        if (sessionIndex < 0) {
            sessionIndex = population.sessionRanks.drawRank(random);
        }
        Kind kind = Kind.SESSION_READ;
        RequestType type = RequestType.READ_PROFILE;
        int playerRank = sessionIndex;
        double inventoryEnd = mix.otherReadShare() + mix.inventoryReadShare();
        if (choice >= inventoryEnd + mix.freshReadShare()) {
            if (choice < inventoryEnd + mix.freshReadShare() + mix.loginShare()) {
                sessions[sessionIndex] = null;
            }
        } else if (choice >= inventoryEnd) {
            kind = Kind.FRESH_READ;
        } else if (choice >= mix.otherReadShare()) {
            type = RequestType.READ_INVENTORY;
        } else if (choice >= 0) {
            playerRank = population.playerRanks.drawRank(random);
        }
        submitRead(kind, type, createTarget(sessionIndex, playerRank), UnaryOperator.identity());
    }

    /** Half of the resends start a new session, to which a duplicate must not give an old sequence. */
    private Target createResendTarget(int sessionIndex, Target original) {
        if (random.nextBoolean()) {
            sessions[sessionIndex] = null;
        }
        return new Target(getSession(sessionIndex), original.playerId(), original.shardId());
    }

    private Target createTarget(int sessionIndex, int playerRank) {
        PlayerSet players = Objects.requireNonNull(population.players.get());
        int index = playerRank % players.playerIds().length;
        return new Target(getSession(sessionIndex), players.playerIds()[index], players.shardIds()[index]);
    }

    private GameSession getSession(int sessionIndex) {
        GameSession session = sessions[sessionIndex];
        if (session == null) {
            session = context.createSession(context.driver);
            sessions[sessionIndex] = session;
        }
        return session;
    }
}
