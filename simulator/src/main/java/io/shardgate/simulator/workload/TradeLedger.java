package io.shardgate.simulator.workload;

import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.runtime.InvariantViolation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * All trades of a simulation. It checks that each takes effect at most once, on all of its wallets or on none (P4, P7). A trade that
 * precedes an {@linkplain AcceptedLosses accepted loss} on one of its shards is left to {@link HalfTradeChecker}.
 */
final class TradeLedger {
    final List<Trade> trades = new ArrayList<>();

    /** The trades that any client has seen. */
    private final BitSet confirmedTrades = new BitSet();

    private final Players players;

    TradeLedger(Players players) {
        this.players = players;
    }

    boolean mayHaveLostPart(Trade trade) {
        return trade.listTraders().stream()
                .anyMatch(trader -> players.getLosses().hasLossSince(trader, trade.startNanos));
    }

    /** A home that has lost the request ID executes a retry as a new trade. */
    boolean mayHaveLostHome(Trade trade) {
        return players.getLosses().hasLossSince(trade.getHome(), trade.startNanos);
    }

    BitSet copyConfirmedTrades() {
        return (BitSet) confirmedTrades.clone();
    }

    /** Checks the reply to one attempt of {@code trade}, and returns whether the trade is applied. */
    boolean checkReply(Trade trade, Reply reply) {
        if (reply.isError() && !reply.hasErrorPrefix("REQIDEXPIRED")) {
            trade.openAttemptCount -= Commands.checkError(reply) == Player.Outcome.NOT_APPLIED ? 1 : 0;
        } else if (!reply.isError()) {
            if (trade.firstReply != null && !trade.firstReply.equals(reply) && !mayHaveLostHome(trade)) {
                throw new InvariantViolation(
                        "SameTradeReply", trade + " got " + trade.firstReply + " and then " + reply);
            }
            trade.firstReply = reply;
            if (!trade.hasFailedGuard()) {
                confirmedTrades.set(trade.number);
            } else if (!trade.createSteps()
                    .get(Integer.parseInt(reply.getElement(1).getText()))
                    .contains("REQUIRE")) {
                throw new InvariantViolation("ReplyShape", trade + " got " + reply);
            }
        }
        if (confirmedTrades.get(trade.number)) {
            checkMayBeApplied(trade);
        }
        return !reply.isError() && !trade.hasFailedGuard();
    }

    /** Checks wallets that a client has read at one instant, and returns the trades that they reflect. */
    BitSet checkView(Map<Player, Map<String, String>> wallets, BitSet requiredTrades) {
        BitSet seenTrades = new BitSet();
        wallets.forEach((trader, wallet) -> seenTrades.or(checkWallet(trader, wallet)));
        wallets.forEach((trader, wallet) -> {
            checkIncluded(trader, wallet.keySet(), requiredTrades, "NoReadBeforeSeenTrade");
            checkIncluded(trader, wallet.keySet(), seenTrades, "NoHalfTrade");
        });
        confirmedTrades.or(seenTrades);
        return seenTrades;
    }

    /** Checks the gift keys that a scan of one trader has returned, and returns the trades that have created them. */
    BitSet checkGifts(Player trader, Set<String> keys, BitSet requiredTrades) {
        BitSet seenTrades = new BitSet();
        for (Trade gift : trades) {
            List<Trade> deletions = trades.stream()
                    .filter(trade -> gift.equals(trade.deletedGift))
                    .toList();
            boolean isListed = keys.contains(gift.getGiftKey());
            boolean isStale = isListed
                    ? deletions.stream().anyMatch(trade -> requiredTrades.get(trade.number))
                    : gift.payees.getFirst().equals(trader) && requiredTrades.get(gift.number) && deletions.isEmpty();
            if (isStale && !mayHaveLostPart(gift) && deletions.stream().noneMatch(this::mayHaveLostPart)) {
                throw new InvariantViolation(
                        "NoReadBeforeSeenTrade", "a scan has isListed=" + isListed + " for the gift of " + gift);
            } else if (isListed) {
                checkMayBeApplied(gift);
                seenTrades.set(gift.number);
            }
        }
        confirmedTrades.or(seenTrades);
        return seenTrades;
    }

    void checkIncluded(Player trader, Set<String> walletFields, BitSet expectedTrades, String invariant) {
        expectedTrades.stream().mapToObj(trades::get).forEach(trade -> {
            if (trade.hasTrader(trader)
                    && !walletFields.contains(Integer.toString(trade.number))
                    && !mayHaveLostPart(trade)) {
                throw new InvariantViolation(invariant, Trade.getWalletKey(trader) + " lacks " + trade);
            }
        });
    }

    /** A shard that has lost its part of a session's own trade must refuse that session. A participant may follow a home that has lost its part. */
    void checkOwnTrades(Player trader, Set<String> walletFields, BitSet ownTrades) {
        ownTrades.stream().mapToObj(trades::get).forEach(trade -> {
            if (trade.hasTrader(trader)
                    && !walletFields.contains(Integer.toString(trade.number))
                    && (trader.equals(trade.getHome()) || !mayHaveLostHome(trade))) {
                throw new InvariantViolation(
                        "LostTokenIsRefused", Trade.getWalletKey(trader) + " lacks the session's " + trade);
            }
        });
    }

    /** Returns the trades that {@code wallet} reflects. */
    BitSet checkWallet(Player trader, Map<String, String> wallet) {
        BitSet seenTrades = new BitSet();
        long expectedGold = 0;
        for (Map.Entry<String, String> field : wallet.entrySet()) {
            if (!field.getKey().equals(Trade.GOLD)) {
                Trade trade = trades.get(Integer.parseInt(field.getKey()));
                checkMayBeApplied(trade);
                if (!field.getValue().equals("1") && (trader.equals(trade.getHome()) || !mayHaveLostHome(trade))) {
                    throw new InvariantViolation(
                            "AtMostOnceTrade", trader + " has count=" + field.getValue() + " of " + trade);
                }
                seenTrades.set(trade.number);
                expectedGold += Long.parseLong(field.getValue()) * trade.computeGoldChange(trader);
            }
        }
        if (Long.parseLong(wallet.getOrDefault(Trade.GOLD, "0")) != expectedGold || expectedGold < Trade.MIN_GOLD) {
            throw new InvariantViolation(
                    "GoldConservation", trader + " has " + wallet + ", expectedGold=" + expectedGold);
        }
        return seenTrades;
    }

    private void checkMayBeApplied(Trade trade) {
        if (trade.openAttemptCount == 0 || (trade.hasFailedGuard() && !mayHaveLostHome(trade))) {
            throw new InvariantViolation(
                    "RefusedTradeNotApplied", trade + " took effect, and has the reply " + trade.firstReply);
        }
    }
}
