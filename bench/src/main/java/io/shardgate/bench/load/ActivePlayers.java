package io.shardgate.bench.load;

import io.shardgate.bench.driver.Driver;
import io.shardgate.bench.driver.Items;
import io.shardgate.bench.driver.Outcome;
import io.shardgate.bench.driver.Request.Answer;
import io.shardgate.bench.driver.Request.RequestType;
import io.shardgate.bench.history.Operation.Kind;
import io.shardgate.bench.load.LoadContext.GameSession;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * The real players who are logged in. Each login replaces the oldest session. Players log in in a fixed random order,
 * so one returns only after all others, when no cache holds it any more. Several streams may share it. Thread-safe.
 */
public final class ActivePlayers {
    private final LoadContext context;
    private final Driver driver;
    private final List<Integer> loginOrder;
    private final AtomicReferenceArray<ActivePlayer> players;
    private final AtomicLong startedLoginCount = new AtomicLong();
    private final AtomicLong activationCount = new AtomicLong();

    /** One session of one player. */
    static final class ActivePlayer {
        final int playerId;
        final int shardId;
        final int itemCount;
        final GameSession session;

        /** The highest purchase count in the session's replies. */
        final AtomicLong seenCount = new AtomicLong();

        /** The items that trades have put at a position. Without a login, the session knows only its own trades. */
        private final Map<Integer, Long> tradedIdsByPosition = new ConcurrentHashMap<>();

        private ActivePlayer(LoadContext context, Driver driver, int playerId) {
            this.playerId = playerId;
            shardId = context.computeShardId(playerId);
            itemCount = context.dataset.getItems().countItems(playerId);
            session = context.createSession(driver);
        }

        long getItemId(int position) {
            return tradedIdsByPosition.getOrDefault(position, Items.getInitialId(position));
        }

        void recordItem(long itemId) {
            if (Items.isTrade(itemId)) {
                tradedIdsByPosition.merge(Items.getPosition(itemId), itemId, Math::max);
            }
        }

        Answer recordAnswer(Answer answer) {
            seenCount.accumulateAndGet(answer.purchaseCount(), Math::max);
            return answer;
        }
    }

    /** The sessions use {@code driver}, which may be another than that of {@code context}. */
    public ActivePlayers(LoadContext context, Driver driver, int[] playerIds, int activeCount) {
        this.context = context;
        this.driver = driver;
        loginOrder = new ArrayList<>(Arrays.stream(playerIds).boxed().toList());
        Collections.shuffle(loginOrder);
        players = new AtomicReferenceArray<>(Math.min(activeCount, playerIds.length));
    }

    public int getActiveCount() {
        return players.length();
    }

    /** Starts the first sessions, unless another stream has done so. */
    void startSessions(BlockingRequests requests, boolean hasLogins) throws IOException, InterruptedException {
        if (activationCount.get() > 0) {
            return;
        }
        requests.runTasks("log the active players in", players.length(), _ -> {
            ActivePlayer player = createNextPlayer();
            if (hasLogins) {
                recordLogin(
                        player,
                        requests.runOperation(
                                Kind.SESSION_READ, RequestType.READ_PLAYER, player.session, player.playerId, null));
            }
            activatePlayer(player);
        });
    }

    ActivePlayer getPlayer(int rank) {
        return players.get(rank);
    }

    /** Returns a session of the player whose last login is the oldest. */
    ActivePlayer createNextPlayer() {
        int index = (int) (startedLoginCount.getAndIncrement() % loginOrder.size());
        return new ActivePlayer(context, driver, loginOrder.get(index));
    }

    GameSession createSession() {
        return context.createSession(driver);
    }

    Answer completeLogin(ActivePlayer player, Answer answer) {
        if (answer.outcome() == Outcome.OK) {
            context.loginCount.increment();
            recordLogin(player, answer);
            activatePlayer(player);
        }
        return answer;
    }

    private static void recordLogin(ActivePlayer player, Answer answer) {
        long[] itemIds = player.recordAnswer(answer).itemIds();
        if (itemIds != null) {
            Arrays.stream(itemIds).forEach(player::recordItem);
        }
    }

    private void activatePlayer(ActivePlayer player) {
        players.set((int) (activationCount.getAndIncrement() % players.length()), player);
    }
}
