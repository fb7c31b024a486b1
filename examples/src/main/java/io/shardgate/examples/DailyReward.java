package io.shardgate.examples;

import io.shardgate.client.Command;
import io.shardgate.client.Commands;
import io.shardgate.client.Session;
import io.shardgate.client.Transaction;
import io.shardgate.client.TransactionResult;
import java.time.Duration;
import java.util.OptionalLong;

/** Grants gold at most once in each cooldown, which is a key that expires. The transaction has no timestamp, so a repetition equals the original. */
public final class DailyReward {
    public static final Duration COOLDOWN = Duration.ofDays(1);

    private DailyReward() {}

    /** Returns the player's new gold, or nothing during the cooldown. A repetition with the same {@code claimId}, a request ID, returns the first result. */
    public static OptionalLong claimReward(Session session, Player player, long gold, String claimId) {
        String cooldownKey = getCooldownKey(player);
        Command<Long> grant = Commands.incrementField(player.getProfileKey(), Player.GOLD_FIELD, gold);
        TransactionResult result = session.executeCommand(new Transaction()
                .requireVersion(cooldownKey, 0)
                .addCommand(Commands.setValue(cooldownKey, claimId, COOLDOWN))
                .addCommand(grant)
                .buildCommand()
                .withRequestId(claimId));
        return result.isApplied() ? OptionalLong.of(result.getResult(grant)) : OptionalLong.empty();
    }

    public static Duration getRemainingCooldown(Session session, Player player) {
        return session.executeCommand(Commands.getRemainingTime(getCooldownKey(player)))
                .orElse(Duration.ZERO);
    }

    private static String getCooldownKey(Player player) {
        return player.getKey("dailyReward");
    }
}
