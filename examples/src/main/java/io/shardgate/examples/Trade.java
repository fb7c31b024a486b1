package io.shardgate.examples;

import static io.shardgate.examples.Player.GOLD_FIELD;

import io.shardgate.client.Commands;
import io.shardgate.client.Session;
import io.shardgate.client.Transaction;
import io.shardgate.client.Transaction.Comparison;

/**
 * Sells one item for gold in one transaction, wherever the two players are.
 *
 * @param listingId names one listing of the seller. Any number of buyers may try it, and at most one gets the item.
 */
public record Trade(String listingId, Player seller, Player buyer, String item, long price) {
    public Trade {
        if (price < 0) {
            throw new IllegalArgumentException("price=" + price + " is negative");
        }
    }

    /**
     * Returns whether the buyer has the item. After an exception or a crash, call it again with the same {@code orderId}, a request ID. That
     * returns the first result, so a delayed attempt cannot complete a trade that was refused.
     */
    public boolean executeTrade(Session session, String orderId) {
        String offersKey = seller.getKey("offers");
        return session.executeCommand(new Transaction()
                        .requireFieldMissing(offersKey, listingId)
                        .requireField(seller.getInventoryKey(), item, Comparison.GE, 1)
                        .requireField(buyer.getProfileKey(), GOLD_FIELD, Comparison.GE, price)
                        .addCommand(Commands.setField(offersKey, listingId, "sold"))
                        .addCommand(Commands.incrementField(seller.getInventoryKey(), item, -1))
                        .addCommand(Commands.incrementField(seller.getProfileKey(), GOLD_FIELD, price))
                        .addCommand(Commands.incrementField(buyer.getProfileKey(), GOLD_FIELD, -price))
                        .addCommand(Commands.incrementField(buyer.getInventoryKey(), item, 1))
                        .buildCommand()
                        .withRequestId(orderId))
                .isApplied();
    }
}
