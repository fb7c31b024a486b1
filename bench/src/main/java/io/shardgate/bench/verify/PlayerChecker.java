package io.shardgate.bench.verify;

import io.shardgate.bench.driver.Dataset;
import io.shardgate.bench.driver.Items;
import io.shardgate.bench.driver.Outcome;
import io.shardgate.bench.history.Operation;
import io.shardgate.bench.history.Operation.Kind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks, without using any time, that all replies about one player fit a single sequence of whole purchases, in which
 * each acknowledged purchase occurs once, each unknown one at most once, and no other at all.
 */
final class PlayerChecker {
    private final List<Operation> operations;
    private final boolean isPartial;
    private final Findings findings;
    private final Map<PurchaseKey, PurchaseAttempts> purchasesByKey = new HashMap<>();

    /** The acknowledged purchases, by the purchase count that each returned. */
    private final Map<Long, PurchaseAttempts> purchasesByCount = new HashMap<>();

    private final NavigableMap<Long, State> statesByCount = new TreeMap<>();

    /** Purchases up to this count belong to earlier runs. */
    private long initialCount;

    private record PurchaseKey(int generatorIndex, long purchaseId) {}

    private record State(long gold, Operation source) {}

    PlayerChecker(List<Operation> operations, boolean isPartial, Findings findings) {
        this.operations = operations;
        this.isPartial = isPartial;
        this.findings = findings;
    }

    void checkPlayer(ContentChecker contentChecker) {
        operations.forEach(this::checkReply);
        purchasesByKey.values().forEach(this::addPurchase);
        for (Operation operation : operations) {
            if (operation.hasState() && !operation.kind().isWrite()) {
                addRead(operation);
            }
        }
        if (!isPartial) {
            checkUnacknowledgedPurchases();
        }
        contentChecker.checkContents(operations, this);
        checkFinalReads();
    }

    long getInitialCount() {
        return initialCount;
    }

    /** Returns the highest purchase count in any reply. */
    long getLastCount() {
        return statesByCount.isEmpty() ? 0 : statesByCount.lastKey();
    }

    boolean isPartial() {
        return isPartial;
    }

    /** Returns the purchase that produced {@code purchaseCount}: an acknowledged one, or the only unknown one that fits. */
    @Nullable
    Operation findWrite(long purchaseCount) {
        Operation origin = findOrigin(purchaseCount);
        if (origin != null || isPartial) {
            return origin;
        }
        List<Long> prices = listPossiblePrices(purchaseCount);
        List<Operation> candidates = purchasesByKey.values().stream()
                .filter(purchase -> purchase.isUnknown() && prices.contains(purchase.firstAttempt.price()))
                .map(purchase -> purchase.firstAttempt)
                .toList();
        return candidates.size() == 1 ? candidates.getFirst() : null;
    }

    /** Lists the possible prices of the purchase that produced {@code purchaseCount}; none if they are unknown. */
    List<Long> listPossiblePrices(long purchaseCount) {
        State before = statesByCount.get(purchaseCount - 1);
        State after = statesByCount.get(purchaseCount);
        if (before != null && after != null) {
            return List.of(before.gold - after.gold);
        } else if (isPartial || purchaseCount <= initialCount) {
            return List.of();
        }
        return purchasesByKey.values().stream()
                .filter(PurchaseAttempts::isUnknown)
                .map(purchase -> purchase.firstAttempt.price())
                .toList();
    }

    Collection<PurchaseAttempts> getAcknowledgedPurchases() {
        return purchasesByCount.values();
    }

    /** Returns the first attempt of the acknowledged purchase that produced {@code purchaseCount}. */
    @Nullable
    Operation findOrigin(long purchaseCount) {
        PurchaseAttempts purchase = purchasesByCount.get(purchaseCount);
        return purchase == null ? null : purchase.firstAttempt;
    }

    private void checkReply(Operation operation) {
        if (operation.kind().isWrite()) {
            purchasesByKey
                    .computeIfAbsent(
                            new PurchaseKey(operation.generatorIndex(), operation.purchaseId()),
                            key -> new PurchaseAttempts(operation))
                    .addAttempt(operation, findings);
            findings.resendCount.add(operation.kind() == Kind.RESEND ? 1 : 0);
        }
        // No run spends a noticeable share of the initial gold.
        boolean isAffordable = operation.price() <= Dataset.INITIAL_GOLD;
        // Of two concurrent trades of one item, the second fails its guard.
        boolean isRefusedTrade = operation.outcome() == Outcome.GUARD_FAILED && Items.isTrade(operation.itemId());
        if (operation.outcome() == Outcome.MISSING) {
            findings.addViolation(ViolationKind.LOST_WRITE, operation, "the player was created before");
        } else if (operation.outcome() == Outcome.CORRUPT) {
            findings.addViolation(ViolationKind.WRONG_ANSWER, operation, "every field must have its written value");
        } else if (operation.outcome() == (isAffordable ? Outcome.GUARD_FAILED : Outcome.OK) && !isRefusedTrade) {
            findings.addViolation(ViolationKind.WRONG_ANSWER, operation, "the guard must have the opposite result");
        } else if (operation.hasState()) {
            checkState(operation);
        }
    }

    private void checkState(Operation operation) {
        long count = operation.purchaseCount();
        if (count < (operation.kind().isWrite() ? 1 : 0)) {
            findings.addViolation(ViolationKind.WRONG_ANSWER, operation, "that purchase count is impossible");
        } else if (operation.itemTotal() >= 0 && operation.itemTotal() != count) {
            findings.addViolation(
                    ViolationKind.PARTIAL_WRITE, operation, "the inventory has itemTotal=" + operation.itemTotal());
        } else if ((count == 0) != (operation.gold() == Dataset.INITIAL_GOLD)) {
            findings.addViolation(
                    ViolationKind.PARTIAL_WRITE, operation, "the initial gold is " + Dataset.INITIAL_GOLD);
        }
        if (operation.kind() == Kind.INITIAL_READ) {
            initialCount = Math.max(initialCount, count);
        }
        if (statesByCount.isEmpty()) {
            statesByCount.put(0L, new State(Dataset.INITIAL_GOLD, operation));
        }
    }

    private void addPurchase(PurchaseAttempts purchase) {
        findings.unknownPurchaseCount.add(purchase.isUnknown() ? 1 : 0);
        Operation reply = purchase.findAcknowledgement();
        if (reply == null) {
            return;
        }
        findings.acknowledgedPurchaseCount.increment();
        PurchaseAttempts other = purchasesByCount.putIfAbsent(reply.purchaseCount(), purchase);
        if (other != null) {
            findings.addViolation(
                    ViolationKind.LOST_WRITE,
                    reply,
                    "another acknowledged purchase has the same count: " + other.firstAttempt.formatSummary());
            return;
        }
        addState(reply.purchaseCount(), reply.gold(), reply, ViolationKind.DIVERGENT_STATE);
        addState(reply.purchaseCount() - 1, reply.gold() + reply.price(), reply, ViolationKind.DIVERGENT_STATE);
    }

    private void addRead(Operation read) {
        long count = read.purchaseCount();
        State state = statesByCount.get(count);
        if (state == null || state.gold != read.gold()) {
            boolean isAdjacentGold = hasGold(count - 1, read.gold()) || hasGold(count + 1, read.gold());
            addState(
                    count,
                    read.gold(),
                    read,
                    isAdjacentGold ? ViolationKind.PARTIAL_WRITE : ViolationKind.DIVERGENT_STATE);
        }
    }

    private boolean hasGold(long purchaseCount, long gold) {
        State state = statesByCount.get(purchaseCount);
        return state != null && state.gold == gold;
    }

    private void addState(long purchaseCount, long gold, Operation source, ViolationKind kindOfConflict) {
        State other = statesByCount.putIfAbsent(purchaseCount, new State(gold, source));
        if (other != null && other.gold != gold) {
            findings.addViolation(
                    kindOfConflict,
                    source,
                    "purchases=" + purchaseCount + " has gold=" + other.gold
                            + (purchaseCount == 0 ? "" : " according to " + other.source.formatSummary()));
        }
    }

    /** Requires every step of the count that no acknowledged purchase returned to come from an unknown purchase. */
    private void checkUnacknowledgedPurchases() {
        List<Long> unknownPrices = new ArrayList<>();
        Set<Long> acknowledgedPrices = new HashSet<>();
        for (PurchaseAttempts purchase : purchasesByKey.values()) {
            if (purchase.isUnknown()) {
                unknownPrices.add(purchase.firstAttempt.price());
            } else if (purchase.findAcknowledgement() != null) {
                acknowledgedPrices.add(purchase.firstAttempt.price());
            }
        }
        long unusedCount = unknownPrices.size();
        Map.Entry<Long, State> previous = null;
        for (Map.Entry<Long, State> next :
                statesByCount.tailMap(initialCount, true).entrySet()) {
            if (previous != null && !purchasesByCount.containsKey(next.getKey())) {
                long stepCount = next.getKey() - previous.getKey();
                Long spentGold = previous.getValue().gold - next.getValue().gold;
                // Matching several steps to prices is the subset-sum problem, so only their number is checked.
                if (stepCount <= unusedCount && (stepCount > 1 || unknownPrices.remove(spentGold))) {
                    unusedCount -= stepCount;
                } else {
                    findings.addViolation(
                            acknowledgedPrices.contains(spentGold)
                                    ? ViolationKind.DUPLICATE_WRITE
                                    : ViolationKind.UNEXPLAINED_WRITE,
                            next.getValue().source,
                            "no unknown purchase explains the " + stepCount + " purchase(s) for " + spentGold
                                    + " gold after purchases=" + previous.getKey());
                }
            }
            previous = next;
        }
    }

    private void checkFinalReads() {
        Set<Integer> unreadGenerators = new HashSet<>();
        purchasesByKey.keySet().forEach(key -> unreadGenerators.add(key.generatorIndex));
        operations.stream()
                .filter(operation -> operation.kind() == Kind.INITIAL_READ && operation.content() != null)
                .forEach(creation -> unreadGenerators.add(creation.generatorIndex()));
        for (Operation operation : operations) {
            if (operation.kind() == Kind.FINAL_READ && !operation.outcome().isError()) {
                if (operation.generatorIndex() == HistoryVerifier.LIVE_GENERATOR_INDEX) {
                    return;
                }
                unreadGenerators.remove(operation.generatorIndex());
            }
        }
        findings.unreadPlayerCount.add(unreadGenerators.isEmpty() ? 0 : 1);
    }
}
