package io.shardgate.examples;

import static io.shardgate.examples.Player.GOLD_FIELD;

import io.shardgate.client.Commands;
import io.shardgate.client.Session;
import io.shardgate.client.Transaction;
import io.shardgate.client.Transaction.Comparison;
import io.shardgate.client.TransactionResult;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;

/**
 * Sells one item for gold between players on different shards. Each of the three steps is a transaction on one shard
 * that takes effect at most once, so any game server may repeat the steps at any time, concurrently too.
 *
 * @param id names one listing of the seller. Any number of buyers may try it, and at most one gets the item.
 */
public record Trade(String id, Player seller, Player buyer, String item, long price) {
    private static final String PAID = "paid";
    private static final String DECLINED = "declined";
    private static final int REFUSAL_GUARD_INDEX = 0;

    public Trade {
        if (price < 0) {
            throw new IllegalArgumentException("price=" + price + " is negative");
        }
    }

    /** Runs all steps, and returns whether the buyer has the item. After an exception, call it again. */
    public boolean executeTrade(Session session) {
        return openEscrow(session) && finishTrade(session);
    }

    /** Finishes the trades that a crash left in the seller's escrow. Call it when the seller logs in. */
    public static void recoverTrades(Session session, Player seller) {
        session.executeCommand(Commands.getAllFields(getEscrowKey(seller)).withFreshRead())
                .forEach((id, terms) -> decodeTerms(id, seller, terms).finishTrade(session));
    }

    /**
     * Step 1, on the seller's shard: moves the item into escrow. Returns false if the seller has no such item, if this
     * trade was declined, or if the listing is reserved or sold on other terms, such as to another buyer.
     */
    public boolean openEscrow(Session session) {
        String refusalsKey = seller.getKey("refusals");
        long refusalCount = 0;
        while (true) {
            TransactionResult result = session.executeCommand(new Transaction()
                    .requireField(refusalsKey, encodeTrade(), Comparison.EQ, refusalCount)
                    .requireFieldMissing(getRefundsKey(), encodeTrade())
                    // The offer of a sale outlives the escrow, so that the listing cannot take a second item.
                    .requireFieldMissing(getOffersKey(), id)
                    .requireField(seller.getInventoryKey(), item, Comparison.GE, 1)
                    .addCommand(Commands.incrementField(seller.getInventoryKey(), item, -1))
                    .addCommand(Commands.setField(getOffersKey(), id, encodeTerms()))
                    .addCommand(Commands.setField(getEscrowKey(seller), id, encodeTerms()))
                    .buildCommand());
            if (result.isApplied()) {
                return true;
            }
            if (result.getFailedGuardIndex() != REFUSAL_GUARD_INDEX) {
                // The new count keeps a delayed earlier attempt from opening the escrow after this call has returned
                // false.
                session.executeCommand(Commands.incrementField(refusalsKey, encodeTrade(), 1));
                return isOffered(session);
            }
            refusalCount = Long.parseLong(session.executeCommand(Commands.getField(refusalsKey, encodeTrade()))
                    .orElseThrow());
        }
    }

    /** Step 2, on the buyer's shard: pays and receives the item, or declines permanently. Returns whether it paid. */
    public boolean decideTrade(Session session) {
        String decisionsKey = buyer.getKey("decisions");
        String decisionField = encodeWord(seller.id()) + " " + encodeTrade();
        boolean hasPaid = isOffered(session)
                && session.executeCommand(new Transaction()
                                .requireFieldMissing(decisionsKey, decisionField)
                                .requireField(buyer.getProfileKey(), GOLD_FIELD, Comparison.GE, price)
                                .addCommand(Commands.incrementField(buyer.getProfileKey(), GOLD_FIELD, -price))
                                .addCommand(Commands.incrementField(buyer.getInventoryKey(), item, 1))
                                .addCommand(Commands.setField(decisionsKey, decisionField, PAID))
                                .buildCommand())
                        .isApplied();
        if (hasPaid) {
            return true;
        }
        // The first recorded decision holds. Without a record, a later attempt could pay for a refunded item.
        session.executeCommand(Commands.setFieldIfMissing(decisionsKey, decisionField, DECLINED));
        return session.executeCommand(Commands.getField(decisionsKey, decisionField))
                .orElseThrow()
                .equals(PAID);
    }

    /**
     * Step 3, on the seller's shard: replaces the escrow with the gold, or returns the item and frees the listing. {@code
     * isPaid} must be the result of {@link #decideTrade}.
     */
    public void closeEscrow(Session session, boolean isPaid) {
        // Comparing the terms keeps a delayed repetition from closing the escrow of the listing's next buyer.
        Transaction transaction = new Transaction()
                .requireField(getEscrowKey(seller), id, Comparison.EQ, encodeTerms())
                .addCommand(Commands.deleteFields(getEscrowKey(seller), id));
        if (isPaid) {
            transaction.addCommand(Commands.incrementField(seller.getProfileKey(), GOLD_FIELD, price));
        } else {
            transaction
                    .addCommand(Commands.incrementField(seller.getInventoryKey(), item, 1))
                    .addCommand(Commands.deleteFields(getOffersKey(), id))
                    .addCommand(Commands.setField(getRefundsKey(), encodeTrade(), DECLINED));
        }
        session.executeCommand(transaction.buildCommand());
    }

    private boolean isOffered(Session session) {
        return session.executeCommand(Commands.getField(getOffersKey(), id).withFreshRead())
                .equals(Optional.of(encodeTerms()));
    }

    private String getOffersKey() {
        return seller.getKey("offers");
    }

    private String getRefundsKey() {
        return seller.getKey("refunds");
    }

    private boolean finishTrade(Session session) {
        boolean isPaid = decideTrade(session);
        closeEscrow(session, isPaid);
        return isPaid;
    }

    private static String getEscrowKey(Player seller) {
        return seller.getKey("escrow");
    }

    private String encodeTrade() {
        return encodeWord(id) + " " + encodeTerms();
    }

    private String encodeTerms() {
        return price + " " + encodeWord(buyer.id()) + " " + item;
    }

    private static String encodeWord(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8);
    }

    private static Trade decodeTerms(String id, Player seller, String terms) {
        List<String> parts = List.of(terms.split(" ", 3));
        Player buyer = new Player(URLDecoder.decode(parts.get(1), StandardCharsets.UTF_8));
        return new Trade(id, seller, buyer, parts.get(2), Long.parseLong(parts.get(0)));
    }
}
