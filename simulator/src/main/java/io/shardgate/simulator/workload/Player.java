package io.shardgate.simulator.workload;

import io.shardgate.protocol.ShardIds;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.PoolTable;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.runtime.InvariantViolation;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The keys of one player, and what clients know about them. A profile names the set of writes that it reflects, so each
 * read is checked as soon as it returns.
 */
public final class Player {
    /** What one attempt of a write told the client. */
    enum Outcome {
        APPLIED,
        FAILED_GUARD,
        NOT_APPLIED,
        UNKNOWN
    }

    final int shardId;
    final String hashTag;
    final String profileKey;
    final String inventoryKey;
    final String bagKey;
    final String savedGameKey;
    final String counterKey;
    final PoolTable.Pool pool;
    private final int slot;
    private final List<Write> writes = new ArrayList<>();

    /** For each write of a saved game, the writes that were confirmed before it was created. */
    private final Map<Integer, BitSet> earlierWritesBySave = new TreeMap<>();

    private final BitSet confirmedWrites = new BitSet();
    private final TreeMap<Integer, BitSet> observedStatesBySize = new TreeMap<>();

    Player(int number, PoolTable.Pool pool) {
        hashTag = (pool.index() == 0 ? "{p" : "{@" + pool.name() + ":p") + number + "}";
        this.pool = pool;
        slot = Slots.computeSlot(hashTag.getBytes(StandardCharsets.US_ASCII));
        shardId = pool.getRootId(slot);
        profileKey = hashTag + ":profile";
        inventoryKey = hashTag + ":inventory";
        bagKey = hashTag + ":bag";
        savedGameKey = hashTag + ":saved";
        counterKey = hashTag + ":count";
    }

    public boolean isInShard(int otherShardId) {
        return ShardIds.getRootId(otherShardId) == shardId
                && pool.getSlots(otherShardId).containsSlot(slot);
    }

    /** Returns the root shard. */
    public int getShardId() {
        return shardId;
    }

    /** Returns the hash tag without its braces. */
    String getTagText() {
        return hashTag.substring(1, hashTag.length() - 1);
    }

    int getWriteCount() {
        return writes.size();
    }

    public String getProfileKey() {
        return profileKey;
    }

    /** Returns the numbers of the writes that were acknowledged or read so far. */
    public BitSet copyConfirmedWrites() {
        return (BitSet) confirmedWrites.clone();
    }

    Write createWrite(Write.Kind kind, int amount) {
        Write write = new Write(this, writes.size(), kind, amount);
        writes.add(write);
        if (kind == Write.Kind.REPLACE_BAG) {
            earlierWritesBySave.put(write.number, copyConfirmedWrites());
        }
        return write;
    }

    void beginAttempt(Write write) {
        write.runningAttemptCount++;
    }

    void endAttempt(Write write, Outcome outcome) {
        write.runningAttemptCount--;
        write.mayBeApplied |= outcome == Outcome.APPLIED || outcome == Outcome.UNKNOWN;
        write.hasFailedGuard |= outcome == Outcome.FAILED_GUARD;
        if (outcome == Outcome.APPLIED) {
            confirmedWrites.set(write.number);
        }
        if (confirmedWrites.get(write.number)) {
            checkMayBeApplied(write);
        }
    }

    /** Checks a profile, which must reflect {@code requiredWrites}, and returns the writes that it reflects. */
    BitSet checkProfile(Map<String, String> profile, BitSet requiredWrites, String invariant) {
        BitSet state = parseWrites(profile);
        long expectedGold = 0;
        for (int number = state.nextSetBit(0); number >= 0; number = state.nextSetBit(number + 1)) {
            Write write = writes.get(number);
            expectedGold += write.kind == Write.Kind.DEPOSIT ? write.amount : 0;
            expectedGold -= write.kind == Write.Kind.PURCHASE ? write.amount : 0;
        }
        if (expectedGold < 0 || Long.parseLong(profile.getOrDefault("gold", "0")) != expectedGold) {
            throw new InvariantViolation("AtomicWrite", this + " has expectedGold=" + expectedGold + " in " + profile);
        }
        checkContains(state, requiredWrites, invariant);
        checkSingleOrder(state);
        confirmedWrites.or(state);
        return state;
    }

    /** Returns the writes that some fields of the profile name. */
    BitSet parseWrites(Map<String, String> profile) {
        BitSet state = new BitSet();
        profile.forEach((field, value) -> {
            if (field.charAt(0) == 'w') {
                Write write = writes.get(Integer.parseInt(field, 1, field.length(), 10));
                checkAppliedOnce(write, value);
                checkMayBeApplied(write);
                state.set(write.number);
            }
        });
        return state;
    }

    /** Checks that the inventory, the bag and the saved game belong to the same point of the history as the profile. */
    void checkOtherKeys(BitSet state, Map<String, String> profile, Reply inventory, Reply bag, Reply savedGame) {
        Map<String, String> expectedInventory = new HashMap<>();
        state.stream()
                .mapToObj(writes::get)
                .filter(write -> write.kind == Write.Kind.PURCHASE)
                .forEach(write -> expectedInventory.merge(
                        write.getItemField(), "1", (count, _) -> Integer.toString(Integer.parseInt(count) + 1)));
        Map<String, String> expectedBag = new HashMap<>();
        String expectedSavedGame = null;
        if (profile.containsKey("bag")) {
            Write write = writes.get(Integer.parseInt(profile.get("bag")));
            expectedSavedGame = write.getSavedGame();
            for (int index = 0; index < write.amount; index++) {
                expectedBag.put("f" + index, write.getBagValue());
                expectedBag.put("saved", expectedSavedGame);
            }
        }
        if (profile.containsKey("label")) {
            expectedBag.put("label", profile.get("label"));
        }
        if (!expectedInventory.equals(inventory.getFields())
                || !expectedBag.equals(bag.getFields())
                || !Objects.equals(expectedSavedGame, savedGame.text())) {
            throw new InvariantViolation(
                    "AtomicWrite",
                    this + " has profile=" + profile + ", inventory=" + inventory + ", bag=" + bag + ", savedGame="
                            + savedGame);
        }
    }

    /** Checks that none of {@code requiredWrites} has replaced {@code savedGame}. */
    void checkSavedGame(Reply savedGame, BitSet requiredWrites) {
        int number = savedGame.isNull()
                ? -1
                : Integer.parseInt(savedGame.getText().split(" ", 2)[0].substring(1));
        earlierWritesBySave.forEach((laterNumber, earlierWrites) -> {
            if (requiredWrites.get(laterNumber) && (number < 0 || earlierWrites.get(number))) {
                throw new InvariantViolation(
                        "TokenRead", "the saved game of " + this + " precedes write " + laterNumber);
            }
        });
    }

    /** Returns the value of the counter in a state with exactly the writes {@code state}. */
    long countSessionWrites(BitSet state) {
        return state.stream()
                .filter(number -> writes.get(number).kind != Write.Kind.MARK)
                .count();
    }

    void checkAppliedOnce(Write write, String count) {
        if (!count.equals("1")) {
            throw new InvariantViolation("AtMostOnceWrite", write + " has count=" + count);
        }
    }

    void checkContains(BitSet state, BitSet requiredWrites, String invariant) {
        BitSet missingWrites = (BitSet) requiredWrites.clone();
        missingWrites.andNot(state);
        if (!missingWrites.isEmpty()) {
            throw new InvariantViolation(invariant, "a state of " + this + " lacks the writes " + missingWrites);
        }
    }

    private static void checkMayBeApplied(Write write) {
        if (write.hasFailedGuard || (write.runningAttemptCount == 0 && !write.mayBeApplied)) {
            throw new InvariantViolation("RefusedWriteIsNotApplied", write + " was refused and applied");
        }
    }

    /** All states that anyone reads are prefixes of one order of the writes. */
    private void checkSingleOrder(BitSet state) {
        Map.Entry<Integer, BitSet> earlier = observedStatesBySize.floorEntry(state.cardinality());
        Map.Entry<Integer, BitSet> later = observedStatesBySize.higherEntry(state.cardinality());
        if (earlier != null) {
            checkContains(state, earlier.getValue(), "SingleWriteOrder");
        }
        if (later != null) {
            checkContains(later.getValue(), state, "SingleWriteOrder");
        }
        observedStatesBySize.putIfAbsent(state.cardinality(), state);
    }

    @Override
    public String toString() {
        return hashTag;
    }
}
