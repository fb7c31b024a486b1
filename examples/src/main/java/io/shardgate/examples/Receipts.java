package io.shardgate.examples;

import static java.util.Objects.requireNonNull;

import io.shardgate.client.Command;
import io.shardgate.client.Commands;
import io.shardgate.client.Session;
import io.shardgate.client.Transaction;
import java.util.Map;

/**
 * Grants the gold of a payment once, however often, by whichever player and to whichever game server its receipt is
 * presented. It takes two steps, and each may be repeated. The record of the grant is on the receipt, so it outlives the erasure of the player.
 */
public final class Receipts {
    private static final String PLAYER_FIELD = "player";
    private static final String GRANTED_FIELD = "granted";
    private static final String RECEIPTS_NAME = "receipts";

    /** The first presentation of a receipt, which decides who gets how much. */
    public record Claim(String receiptId, Player player, long gold) {}

    private Receipts() {}

    /**
     * Returns whether this call gave {@code player} the gold. After either result the receipt has been granted, so confirm
     * it to the payment provider. After an exception, do not confirm it.
     */
    public static boolean grantReceipt(Session session, Player player, String receiptId, long gold) {
        Claim claim = claimReceipt(session, player, receiptId, gold);
        // Another player's claim is completed too, because its server may have crashed between the steps.
        return grantClaim(session, claim) && claim.player().equals(player);
    }

    /** Step 1, on the receipt's shard: records the claim unless one exists, and returns the recorded one. */
    public static Claim claimReceipt(Session session, Player player, String receiptId, long gold) {
        if (gold < 0) {
            throw new IllegalArgumentException("gold=" + gold + " is negative");
        }
        String claimKey = getClaimKey(receiptId);
        Command<Map<String, String>> claimRead = Commands.getAllFields(claimKey);
        Map<String, String> fields = session.executeCommand(new Transaction()
                        .addCommand(Commands.setFieldIfMissing(claimKey, PLAYER_FIELD, player.id()))
                        .addCommand(Commands.setFieldIfMissing(claimKey, Player.GOLD_FIELD, Long.toString(gold)))
                        .addCommand(claimRead)
                        .buildCommand())
                .getResult(claimRead);
        return new Claim(
                receiptId,
                new Player(requireNonNull(fields.get(PLAYER_FIELD))),
                Long.parseLong(requireNonNull(fields.get(Player.GOLD_FIELD))));
    }

    /** Step 2, on both shards: marks the claim and adds the gold. Returns false if it was added before. */
    private static boolean grantClaim(Session session, Claim claim) {
        String claimKey = getClaimKey(claim.receiptId());
        // Servers with the example of release 0.3.0 check and record their grants only in this hash.
        String receiptsKey = claim.player().getKey(RECEIPTS_NAME);
        boolean isApplied = session.executeCommand(new Transaction()
                        .requireFieldMissing(claimKey, GRANTED_FIELD)
                        .requireFieldMissing(receiptsKey, claim.receiptId())
                        .addCommand(Commands.setField(receiptsKey, claim.receiptId(), Long.toString(claim.gold())))
                        .addCommand(Commands.setField(claimKey, GRANTED_FIELD, "1"))
                        .addCommand(Commands.incrementField(
                                claim.player().getProfileKey(), Player.GOLD_FIELD, claim.gold()))
                        .buildCommand())
                .isApplied();
        if (!isApplied) {
            markClaimGranted(session, claim.receiptId());
        }
        return isApplied;
    }

    /** Call this before {@code ERASETAG} if the example of release 0.3.0 has granted receipts, because it recorded them only under the player's tag. */
    public static void markClaimsGranted(Session session, Player player) {
        session.executeCommand(
                        Commands.getAllFields(player.getKey(RECEIPTS_NAME)).withFreshRead())
                .keySet()
                .forEach(receiptId -> markClaimGranted(session, receiptId));
    }

    private static void markClaimGranted(Session session, String receiptId) {
        session.executeCommand(Commands.setField(getClaimKey(receiptId), GRANTED_FIELD, "1"));
    }

    private static String getClaimKey(String receiptId) {
        return "receipt:" + receiptId;
    }
}
