package io.shardgate.simulator.workload;

import io.shardgate.simulator.cluster.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A payment from one trader to others. It also counts itself in each of their wallets, so a wallet names the trades that it reflects. It
 * creates a gift key for the first payee, and may delete one of the payer's.
 */
final class Trade {
    static final String WALLET_SUFFIX = ":wallet";
    static final String GOLD = "gold";
    static final int MIN_GOLD = -150;

    final int number;
    final Player payer;
    final List<Player> payees;
    final int amount;
    final @Nullable Trade deletedGift;

    /** Empty for a plain write. */
    final String requestId;

    final long startNanos;

    /** The attempts that have not been refused. */
    int openAttemptCount;

    @Nullable
    Reply firstReply;

    Trade(
            int number,
            Player payer,
            List<Player> payees,
            int amount,
            @Nullable Trade deletedGift,
            String requestId,
            long startNanos) {
        this.startNanos = startNanos;
        this.number = number;
        this.payer = payer;
        this.payees = payees;
        this.amount = amount;
        this.deletedGift = deletedGift;
        this.requestId = requestId;
    }

    static String getWalletKey(Player trader) {
        return trader.hashTag + WALLET_SUFFIX;
    }

    String getGiftKey() {
        return payees.getFirst().hashTag + ":gift" + number;
    }

    Player getHome() {
        return number % 2 == 0 ? payees.getFirst() : payer;
    }

    List<Player> listTraders() {
        return Stream.concat(Stream.of(payer), payees.stream()).toList();
    }

    boolean hasTrader(Player trader) {
        return payer.equals(trader) || payees.contains(trader);
    }

    int computeGoldChange(Player trader) {
        return payer.equals(trader) ? -amount * payees.size() : amount;
    }

    boolean hasFailedGuard() {
        return firstReply != null && firstReply.getElement(0).getText().equals("0");
    }

    /** The payer, with the only guard, is the home of every other trade. */
    List<List<String>> createSteps() {
        List<List<String>> steps = new ArrayList<>();
        steps.add(List.of(
                "REQUIRE", getWalletKey(payer), GOLD, "GE", Integer.toString(MIN_GOLD - computeGoldChange(payer))));
        steps.add(number % 2, List.of("SET", getGiftKey(), "gift"));
        for (Player trader : listTraders()) {
            steps.add(List.of("HINCRBY", getWalletKey(trader), GOLD, Integer.toString(computeGoldChange(trader))));
            steps.add(List.of("HINCRBY", getWalletKey(trader), Integer.toString(number), "1"));
        }
        if (deletedGift != null) {
            steps.add(List.of("DEL", deletedGift.getGiftKey()));
        }
        return steps;
    }

    @Override
    public String toString() {
        return "trade " + number + " " + createSteps();
    }
}
