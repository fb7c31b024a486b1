package io.shardgate.examples;

import static io.shardgate.examples.Player.GOLD_FIELD;

import io.shardgate.client.Commands;
import io.shardgate.client.Session;
import io.shardgate.client.Transaction;
import io.shardgate.client.Transaction.Comparison;

/** Gold that the members of a guild share. Each call takes effect at most once for its {@code orderId}, a request ID. */
public record GuildBank(String guildId) {
    public String getKey() {
        return "{guild " + guildId + "}:bank";
    }

    /** Returns false if the member has less than {@code amount}. */
    public boolean depositGold(Session session, Player member, long amount, String orderId) {
        return transferGold(session, member, checkAmount(amount), orderId);
    }

    /** Returns false if the bank has less than {@code amount}. */
    public boolean withdrawGold(Session session, Player member, long amount, String orderId) {
        return transferGold(session, member, -checkAmount(amount), orderId);
    }

    /** The bank's key comes first, because a transaction does not lock the slot of its first key. */
    private boolean transferGold(Session session, Player member, long bankChange, String orderId) {
        return session.executeCommand(new Transaction()
                        .requireField(getKey(), GOLD_FIELD, Comparison.GE, -bankChange)
                        .requireField(member.getProfileKey(), GOLD_FIELD, Comparison.GE, bankChange)
                        .addCommand(Commands.incrementField(getKey(), GOLD_FIELD, bankChange))
                        .addCommand(Commands.incrementField(member.getProfileKey(), GOLD_FIELD, -bankChange))
                        .buildCommand()
                        .withRequestId(orderId))
                .isApplied();
    }

    private static long checkAmount(long amount) {
        if (amount < 0) {
            throw new IllegalArgumentException("amount=" + amount + " is negative");
        }
        return amount;
    }
}
