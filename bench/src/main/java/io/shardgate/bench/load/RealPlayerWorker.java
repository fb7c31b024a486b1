package io.shardgate.bench.load;

import io.shardgate.bench.driver.Items;
import io.shardgate.bench.driver.Outcome;
import io.shardgate.bench.driver.Request.Purchase;
import io.shardgate.bench.driver.Request.RequestType;
import io.shardgate.bench.history.Operation.Kind;
import io.shardgate.bench.load.ActivePlayers.ActivePlayer;
import io.shardgate.bench.load.LoadContext.GameSession;
import java.io.IOException;
import java.util.function.UnaryOperator;

/** Chooses the requests of real players: logins, and small reads and writes of the {@link ActivePlayers}. */
final class RealPlayerWorker extends Worker {
    private final ActivePlayers players;
    private final ZipfSampler ranks;

    RealPlayerWorker(LoadContext context, LoadStream stream, ActivePlayers players) {
        super(context, stream);
        this.players = players;
        ranks = new ZipfSampler(players.getActiveCount(), mix.zipfExponent());
    }

    @Override
    void prepareSessions(BlockingRequests requests) throws IOException, InterruptedException {
        players.startSessions(requests, stream.areSessionsPrepared());
    }

    @Override
    void sendWrite() {
        ActivePlayer player = drawPlayer();
        double choice = random.nextDouble() - mix.saveShare();
        int position = drawEvenPosition(player);
        long itemId;
        if (choice < 0) {
            itemId = Items.SAVE_ID;
        } else if (choice < mix.tradeShare()) {
            itemId = player.getItemId(position + 1) + Items.ID_STEP;
        } else {
            itemId = Items.getInitialId(position);
        }
        Purchase purchase = createPurchase().withItemId(itemId);
        Target target = createTarget(player.session, player);
        submitPurchase(target, purchase, () -> target, answer -> {
            if (answer.outcome() == Outcome.OK) {
                player.recordItem(itemId);
            }
            return player.recordAnswer(answer);
        });
    }

    @Override
    void sendRead() {
        ActivePlayer player = drawPlayer();
        Target target = createTarget(player.session, player);
        double choice = random.nextDouble() - mix.loginShare();
        double otherEnd = mix.inventoryReadShare() + mix.otherReadShare();
        if (choice < 0) {
            sendLogin(player);
        } else if (choice < mix.inventoryReadShare()) {
            long seenCount = player.seenCount.get();
            submitItemRead(
                    target,
                    Items.getInitialId(drawEvenPosition(player)),
                    answer -> answer.withPurchaseCount(seenCount));
        } else if (choice < otherEnd) {
            Target other = createTarget(player.session, drawPlayer());
            submitRead(Kind.SESSION_READ, RequestType.READ_PROFILE, other, UnaryOperator.identity());
        } else {
            Kind kind = choice < otherEnd + mix.freshReadShare() ? Kind.FRESH_READ : Kind.SESSION_READ;
            submitRead(kind, RequestType.READ_PROFILE, target, player::recordAnswer);
        }
    }

    private void sendLogin(ActivePlayer activePlayer) {
        if (random.nextDouble() < mix.reconnectShare()) {
            Target target = createTarget(players.createSession(), activePlayer);
            submitRead(Kind.SESSION_READ, RequestType.READ_PLAYER, target, UnaryOperator.identity());
        } else {
            ActivePlayer player = players.createNextPlayer();
            submitRead(
                    Kind.SESSION_READ,
                    RequestType.READ_PLAYER,
                    createTarget(player.session, player),
                    answer -> players.completeLogin(player, answer));
        }
    }

    private ActivePlayer drawPlayer() {
        return players.getPlayer(ranks.drawRank(random));
    }

    /** The next position exists too. */
    private int drawEvenPosition(ActivePlayer player) {
        return 2 * random.nextInt(player.itemCount / 2);
    }

    private static Target createTarget(GameSession session, ActivePlayer player) {
        return new Target(session, player.playerId, player.shardId);
    }
}
