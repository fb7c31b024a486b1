package io.shardgate.bench.driver;

import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One operation for a {@link Driver}, which calls {@link #completeRequest} exactly once, from any thread. */
public abstract class Request {
    /** The value of {@link Answer#itemTotal} when the reply does not include the inventory. */
    public static final long NO_ITEM_TOTAL = -1;

    public final RequestType type;
    public final int playerId;

    /** The read must see every acknowledged write, whatever its session has seen. */
    public final boolean isFresh;

    /** The item that the request reads or writes, or {@link Items#NO_ID}. */
    public final long itemId;

    private final @Nullable Purchase purchase;

    /** {@link GameCommands} creates them once for all attempts. */
    volatile byte @Nullable [][] arguments;

    public enum RequestType {
        /** Atomically writes the initial profile and inventory, unless the player exists. */
        CREATE,
        /** Atomically checks the gold, subtracts the price, counts the purchase and adds the item. */
        PURCHASE,
        /** Reads the whole profile, and checks its attributes. */
        READ_PROFILE,
        /** Reads the profile's two counters and the whole inventory at one point in time. */
        READ_INVENTORY,
        /** Reads one item of a real player. The answer has only a {@link ContentSummary}. */
        READ_ITEM,
        /** Reads every field of the player at one point in time. The answer has a {@link ContentSummary}. */
        READ_PLAYER
    }

    /**
     * Requests with the same {@code requestId} must take effect once and get the same answer.
     *
     * @param itemIndex the inventory's counter to increment
     * @param itemId the value of a real player that is also written; see {@link Items}
     */
    public record Purchase(long id, String requestId, long price, int itemIndex, long itemId) {
        public Purchase withItemId(long newItemId) {
            return new Purchase(id, requestId, price, itemIndex, newItemId);
        }
    }

    /**
     * The content of a reply.
     *
     * @param itemTotal the sum of the inventory's values, or {@link #NO_ITEM_TOTAL}
     * @param errorText starts with the kind of error; empty if there is none
     * @param itemIds the item at each position, if the reply has a whole real player
     * @param pendingCheck checks a large reply and returns the final answer. That takes too long for an I/O thread, and
     *     must not count as latency
     */
    public record Answer(
            Outcome outcome,
            long purchaseCount,
            long gold,
            long itemTotal,
            String errorText,
            @Nullable ContentSummary content,
            long @Nullable [] itemIds,
            @Nullable Supplier<Answer> pendingCheck) {
        public static Answer createState(long purchaseCount, long gold, long itemTotal) {
            return new Answer(Outcome.OK, purchaseCount, gold, itemTotal, "", null, null, null);
        }

        public Answer withContent(ContentSummary summary) {
            return new Answer(outcome, purchaseCount, gold, itemTotal, errorText, summary, itemIds, pendingCheck);
        }

        public Answer withPurchaseCount(long newCount) {
            return new Answer(outcome, newCount, gold, itemTotal, errorText, content, itemIds, pendingCheck);
        }

        Answer withItemIds(long[] newItemIds) {
            return new Answer(outcome, purchaseCount, gold, itemTotal, errorText, content, newItemIds, pendingCheck);
        }

        Answer withPendingCheck(Supplier<Answer> check) {
            return new Answer(outcome, purchaseCount, gold, itemTotal, errorText, content, itemIds, check);
        }

        /** Runs the pending check, if any, and returns the final answer. */
        public Answer finishCheck() {
            return pendingCheck == null ? this : pendingCheck.get();
        }

        public static Answer createWithoutState(Outcome outcome, String errorText) {
            return new Answer(outcome, 0, 0, NO_ITEM_TOTAL, errorText, null, null, null);
        }
    }

    protected Request(RequestType type, int playerId, boolean isFresh, @Nullable Purchase purchase) {
        this(type, playerId, isFresh, purchase, purchase == null ? Items.NO_ID : purchase.itemId);
    }

    protected Request(RequestType type, int playerId, boolean isFresh, @Nullable Purchase purchase, long itemId) {
        this.itemId = itemId;
        this.type = type;
        this.playerId = playerId;
        this.isFresh = isFresh;
        this.purchase = purchase;
    }

    public final boolean isWrite() {
        return type == RequestType.CREATE || type == RequestType.PURCHASE;
    }

    /** Returns the parameters of a request of type {@link RequestType#PURCHASE}. */
    public final Purchase getPurchase() {
        return Objects.requireNonNull(purchase, "the request is not a purchase");
    }

    /** Ends the request. The session must already include the reply. Does not block. */
    public abstract void completeRequest(Answer answer);

    /** Receives the answer of another attempt, after the request has ended. Does not block. */
    public void recordLateAnswer(Answer answer) {}
}
