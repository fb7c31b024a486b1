package io.shardgate.examples;

import static io.shardgate.examples.Player.GOLD_FIELD;

import io.shardgate.client.Command;
import io.shardgate.client.Commands;
import io.shardgate.client.Session;
import io.shardgate.client.Transaction;
import io.shardgate.client.Transaction.Comparison;
import io.shardgate.client.TransactionResult;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * Lets one game server at a time hold a player's profile in memory. Every save requires the version at which the lock
 * had this owner's ID, so a server that lost the lock cannot overwrite its successor's data. The lock's key expires with
 * the lease, so no game server's clock matters.
 *
 * <p>Receipts, trades and purchases change the stored gold without the lock. A save therefore adds the change of the gold in
 * memory, and never sets it. Do not apply their results to the profile in memory as well. Not thread-safe.
 */
public final class SessionLock {
    public static final Duration LEASE_DURATION = Duration.ofSeconds(30);

    private static final String OWNER_FIELD = "owner";

    /** The gold in memory at the owner's last save. It is stored, because the outcome of that save may be unknown. */
    private static final String SAVED_GOLD_FIELD = "savedGold";

    private static final int VERSION_GUARD_INDEX = 0;

    private final Session session;
    private final Player player;
    private final String lockKey;
    private final Command<Boolean> leaseRenewal;
    private String ownerId = "";
    private String loadedGold = "0";

    public SessionLock(Session session, Player player) {
        this(session, player, LEASE_DURATION);
    }

    public SessionLock(Session session, Player player, Duration leaseDuration) {
        this.session = session;
        this.player = player;
        this.lockKey = player.getKey("lock");
        this.leaseRenewal = Commands.expireKey(lockKey, leaseDuration);
    }

    /** Takes the lock and returns the profile, or returns nothing while the lease of another owner lasts. */
    public Optional<Map<String, String>> acquireProfile() {
        // With a new ID for each attempt, a delayed attempt cannot make an outdated profile the owner again.
        String newOwnerId = UUID.randomUUID().toString();
        TransactionResult result = session.executeCommand(new Transaction()
                .requireFieldMissing(lockKey, OWNER_FIELD)
                .addCommand(Commands.setField(lockKey, OWNER_FIELD, newOwnerId))
                .addCommand(leaseRenewal)
                .buildCommand());
        if (!result.isApplied()) {
            return Optional.empty();
        }
        // This is a separate read, because the reply of a write is logged and stored.
        Map<String, String> profile = session.executeCommand(Commands.getAllFields(player.getProfileKey()));
        ownerId = newOwnerId;
        loadedGold = profile.getOrDefault(GOLD_FIELD, "0");
        return Optional.of(profile);
    }

    /**
     * Writes {@code fields} and renews the lease. After an exception, save again. After false, nothing was saved and the
     * lock is lost: discard the profile in memory. That also happens if it spent gold that a trade or purchase has taken.
     */
    public boolean saveProfile(Map<String, String> fields) {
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
                    session.executeCommand(save.addCommand(leaseRenewal).buildCommand());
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
}
