package io.shardgate.bench.driver;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One operation for a {@link Driver}, which calls {@link #completeRequest} exactly once, from any thread. */
public abstract class Request {
    /** The value of {@link Answer#itemTotal} when the reply does not include the inventory. */
    public static final long NO_ITEM_TOTAL = -1;

    public final RequestType type;
    public final int playerId;

    /** The read must see every acknowledged write, whatever its session has seen. */
    public final boolean isFresh;

    private final @Nullable Purchase purchase;

    public enum RequestType {
        /** Atomically writes the initial profile and inventory, unless the player exists. */
        CREATE,
        /** Atomically checks the gold, subtracts the price, counts the purchase and adds the item. */
        PURCHASE,
        /** Reads the whole profile, and checks its attributes. */
        READ_PROFILE,
        /** Reads the profile's two counters and the whole inventory at one point in time. */
        READ_INVENTORY,
        /** Reads every field of the player at one point in time. The answer has a {@link ContentSummary}. */
        READ_PLAYER
    }

    /** Requests with the same {@code requestId}, a UUIDv7, must take effect once and get the same answer. */
    public record Purchase(long id, String requestId, long price, int itemIndex) {}

    /**
     * The content of a reply.
     *
     * @param itemTotal the sum of the inventory's values, or {@link #NO_ITEM_TOTAL}
     * @param errorText starts with the kind of error; empty if there is none
     */
    public record Answer(
            Outcome outcome,
            long purchaseCount,
            long gold,
            long itemTotal,
            String errorText,
            @Nullable ContentSummary content) {
        public static Answer createState(long purchaseCount, long gold, long itemTotal) {
            return new Answer(Outcome.OK, purchaseCount, gold, itemTotal, "", null);
        }

        public Answer withContent(ContentSummary summary) {
            return new Answer(outcome, purchaseCount, gold, itemTotal, errorText, summary);
        }

        public static Answer createWithoutState(Outcome outcome, String errorText) {
            return new Answer(outcome, 0, 0, NO_ITEM_TOTAL, errorText, null);
        }
    }

    protected Request(RequestType type, int playerId, boolean isFresh, @Nullable Purchase purchase) {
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
}
