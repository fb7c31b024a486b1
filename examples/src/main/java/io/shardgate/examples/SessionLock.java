package io.shardgate.examples;

import static io.shardgate.examples.Player.GOLD_FIELD;

import io.shardgate.client.Command;
import io.shardgate.client.Commands;
import io.shardgate.client.Session;
import io.shardgate.client.Transaction;
import io.shardgate.client.Transaction.Comparison;
import io.shardgate.client.TransactionResult;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * Lets one game server at a time hold a player's profile in memory. Every save requires the version at which the lock
 * had this owner's ID, so a server that lost the lock cannot overwrite its successor's data. Clocks only decide when a
 * lock may be taken over.
 *
 * <p>Receipts, trades and purchases change the stored gold without the lock. A save therefore adds the change of the gold in
 * memory, and never sets it. Do not apply their results to the profile in memory as well. Not thread-safe.
 */
public final class SessionLock {
    public static final Duration LEASE_DURATION = Duration.ofSeconds(30);

    private static final String OWNER_FIELD = "owner";
    private static final String EXPIRY_FIELD = "expiryMillis";

    /** The gold in memory at the owner's last save. It is stored, because the outcome of that save may be unknown. */
    private static final String SAVED_GOLD_FIELD = "savedGold";

    private static final int VERSION_GUARD_INDEX = 0;

    private final Session session;
    private final Player player;
    private final String lockKey;
    private String ownerId = "";
    private String loadedGold = "0";

    public SessionLock(Session session, Player player) {
        this.session = session;
        this.player = player;
        this.lockKey = player.getKey("lock");
    }

    /** Takes the lock and returns the profile, or returns nothing if the lease of an owner lasts beyond {@code now}. */
    public Optional<Map<String, String>> acquireProfile(Instant now) {
        // With a new ID for each attempt, a delayed attempt cannot make an outdated profile the owner again.
        String newOwnerId = UUID.randomUUID().toString();
        Command<Map<String, String>> profileRead = Commands.getAllFields(player.getProfileKey());
        TransactionResult result = session.executeCommand(new Transaction()
                // A missing field counts as 0, so an absent lock has expired.
                .requireField(lockKey, EXPIRY_FIELD, Comparison.LE, now.toEpochMilli())
                .addCommand(Commands.deleteKeys(lockKey))
                .addCommand(Commands.setField(lockKey, OWNER_FIELD, newOwnerId))
                .addCommand(createLease(now))
                .addCommand(profileRead)
                .buildCommand());
        if (!result.isApplied()) {
            return Optional.empty();
        }
        Map<String, String> profile = result.getResult(profileRead);
        ownerId = newOwnerId;
        loadedGold = profile.getOrDefault(GOLD_FIELD, "0");
        return Optional.of(profile);
    }

    /**
     * Writes {@code fields} and renews the lease. After an exception, save again. After false, nothing was saved and the
     * lock is lost: discard the profile in memory. That also happens if it spent gold that a trade or purchase has taken.
     */
    public boolean saveProfile(Map<String, String> fields, Instant now) {
        while (true) {
            Command<Long> versionRead = Commands.getKeyVersion(lockKey);
            Command<Map<String, String>> lockRead = Commands.getAllFields(lockKey);
            TransactionResult snapshot = session.executeCommand(new Transaction()
                    .addCommand(versionRead)
                    .addCommand(lockRead)
                    .buildCommand()
                    .withFreshRead());
            Map<String, String> lock = snapshot.getResult(lockRead);
            if (!ownerId.equals(lock.get(OWNER_FIELD))) {
                return false;
            }
            // Every takeover and save changes the version, so a delayed save cannot follow a newer one either.
            Transaction save = new Transaction().requireVersion(lockKey, snapshot.getResult(versionRead));
            addChanges(save, fields, Long.parseLong(lock.getOrDefault(SAVED_GOLD_FIELD, loadedGold)));
            TransactionResult result =
                    session.executeCommand(save.addCommand(createLease(now)).buildCommand());
            if (result.isApplied()) {
                return true;
            }
            if (result.getFailedGuardIndex() != VERSION_GUARD_INDEX) {
                releaseLock();
                return false;
            }
        }
    }

    /** Returns false if the lock was lost before. */
    public boolean releaseLock() {
        return session.executeCommand(new Transaction()
                        .requireField(lockKey, OWNER_FIELD, Comparison.EQ, ownerId)
                        .addCommand(Commands.deleteKeys(lockKey))
                        .buildCommand())
                .isApplied();
    }

    private void addChanges(Transaction save, Map<String, String> fields, long savedGold) {
        String profileKey = player.getProfileKey();
        Map<String, String> otherFields = new HashMap<>(fields);
        String gold = otherFields.remove(GOLD_FIELD);
        if (gold != null) {
            long goldChange = Math.subtractExact(Long.parseLong(gold), savedGold);
            save.requireField(profileKey, GOLD_FIELD, Comparison.GE, Math.negateExact(goldChange))
                    .addCommand(Commands.incrementField(profileKey, GOLD_FIELD, goldChange))
                    .addCommand(Commands.setField(lockKey, SAVED_GOLD_FIELD, gold));
        }
        if (!otherFields.isEmpty()) {
            save.addCommand(Commands.setFields(profileKey, otherFields));
        }
    }

    private Command<Long> createLease(Instant now) {
        return Commands.setField(
                lockKey, EXPIRY_FIELD, Long.toString(now.plus(LEASE_DURATION).toEpochMilli()));
    }
}
