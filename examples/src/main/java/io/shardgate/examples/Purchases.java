package io.shardgate.examples;

import static io.shardgate.examples.Player.GOLD_FIELD;

import io.shardgate.client.Command;
import io.shardgate.client.Commands;
import io.shardgate.client.OutcomeUnknownException;
import io.shardgate.client.Session;
import io.shardgate.client.Transaction;
import io.shardgate.client.Transaction.Comparison;
import io.shardgate.client.TransactionResult;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;

/** Exchanges gold for an item in one transaction. */
public final class Purchases {
    private Purchases() {}

    /**
     * Returns the remaining gold, or nothing if the player has less than {@code price}. After an {@link
     * OutcomeUnknownException}, repeat the purchase with that exception's request ID as the order ID.
     */
    public static OptionalLong buyItem(Session session, Player player, String item, long price) {
        return executePurchase(session, player, item, price, UnaryOperator.identity());
    }

    /** Buys at most once for each {@code orderId}, a request ID. A repetition returns the first result. */
    public static OptionalLong buyItem(Session session, Player player, String item, long price, String orderId) {
        return executePurchase(session, player, item, price, purchase -> purchase.withRequestId(orderId));
    }

    private static OptionalLong executePurchase(
            Session session,
            Player player,
            String item,
            long price,
            UnaryOperator<Command<TransactionResult>> requestIdSetter) {
        if (price < 0) {
            throw new IllegalArgumentException("price=" + price + " is negative");
        }
        Command<Long> payment = Commands.incrementField(player.getProfileKey(), GOLD_FIELD, -price);
        TransactionResult result = session.executeCommand(requestIdSetter.apply(new Transaction()
                .requireField(player.getProfileKey(), GOLD_FIELD, Comparison.GE, price)
                .addCommand(payment)
                .addCommand(Commands.incrementField(player.getInventoryKey(), item, 1))
                .buildCommand()));
        return result.isApplied() ? OptionalLong.of(result.getResult(payment)) : OptionalLong.empty();
    }
}
