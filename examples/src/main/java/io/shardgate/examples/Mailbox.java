package io.shardgate.examples;

import io.shardgate.client.Commands;
import io.shardgate.client.Session;
import io.shardgate.client.Transaction;
import io.shardgate.client.Transaction.Comparison;
import java.time.Duration;
import java.util.Map;

/** Mail with gold, which is delivered once and claimed once. A mailbox has a capacity, and expires some time after its last mail. */
public final class Mailbox {
    public static final int CAPACITY = 100;
    public static final Duration LIFETIME = Duration.ofDays(30);

    private Mailbox() {}

    /** Returns false if the mailbox is full. A repetition with the same {@code mailId}, a request ID, returns the first result. */
    public static boolean sendMail(Session session, Player recipient, String mailId, long gold) {
        if (gold < 0) {
            throw new IllegalArgumentException("gold=" + gold + " is negative");
        }
        String mailKey = getMailKey(recipient);
        return session.executeCommand(new Transaction()
                        .requireFieldCount(mailKey, Comparison.LT, CAPACITY)
                        .addCommand(Commands.setField(mailKey, mailId, Long.toString(gold)))
                        .addCommand(Commands.expireKey(mailKey, LIFETIME))
                        .buildCommand()
                        .withRequestId(mailId))
                .isApplied();
    }

    /** Returns the gold of each mail by its ID. The read is fresh, because other sessions send the mail. */
    public static Map<String, String> listMail(Session session, Player player) {
        return session.executeCommand(Commands.getAllFields(getMailKey(player)).withFreshRead());
    }

    /** Deletes the mail and adds its {@code gold}. Returns false if there is no such mail, as after an earlier claim. */
    public static boolean claimMail(Session session, Player player, String mailId, long gold) {
        String mailKey = getMailKey(player);
        return session.executeCommand(new Transaction()
                        .requireField(mailKey, mailId, Comparison.EQ, Long.toString(gold))
                        .addCommand(Commands.deleteFields(mailKey, mailId))
                        .addCommand(Commands.incrementField(player.getProfileKey(), Player.GOLD_FIELD, gold))
                        .buildCommand())
                .isApplied();
    }

    private static String getMailKey(Player player) {
        return player.getKey("mail");
    }
}
