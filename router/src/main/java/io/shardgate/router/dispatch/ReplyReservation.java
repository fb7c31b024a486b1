package io.shardgate.router.dispatch;

import io.shardgate.core.runtime.StallDetector;
import io.shardgate.protocol.admission.AdmissionLimits;
import io.shardgate.protocol.admission.ReplySizeEstimator;
import io.shardgate.router.memory.CreditAccount;
import io.shardgate.router.memory.CreditPool;
import io.shardgate.router.memory.Priority;
import org.jspecify.annotations.Nullable;

/**
 * The credit for the reply of one request. Invariant: the request is sent only with credit for its expected reply, and the router keeps no
 * more of a reply than the credit covers. The router's own requests need none.
 */
final class ReplyReservation {
    /** Covers an error, the reply of most writes, and the objects of a request. */
    private static final int MIN_RESERVED_BYTES = 1 << 10;

    /** The other fields of a reply's message, which must not count toward the reply limit. */
    private static final int MAX_ENVELOPE_BYTES = 256;

    private final RoutedRequest request;
    private final @Nullable RequestCredit credit;
    private long reservedBytes;
    private int groupId;
    private long groupBytes;

    /** The most that any send has returned so far. */
    private int knownReplyBytes;

    /** The part that has arrived of the reply that has come furthest. */
    private int arrivedBytes;

    /** Whether a complete reply waits for a worker thread. The credit then covers no other. */
    boolean isDecoding;

    private boolean isTooLarge;
    private boolean isStalled;

    ReplyReservation(RoutedRequest request, @Nullable RequestOrigin origin) {
        this.request = request;
        credit = origin == null ? null : origin.credit();
    }

    /** Returns whether the reply exceeds the limit of its batch, or of the command that it is a part of. */
    boolean isTooLarge() {
        return isTooLarge;
    }

    boolean isPipelined() {
        return credit != null && credit.getPriority() == Priority.PIPELINED;
    }

    /** Returns whether the request may be sent. */
    boolean reserveExpectedReply(int ownerGroupId) {
        if (credit == null || reservedBytes > 0 || (request.isReserved && knownReplyBytes == 0)) {
            return true;
        }
        groupId = ownerGroupId;
        int replyBytes = knownReplyBytes > 0 ? knownReplyBytes : predictReplyBytes(credit);
        long totalBytes = (long) request.requestBytes + replyBytes;
        if (totalBytes > CreditAccount.ALLOWANCE_BYTES) {
            int poolSixteenths = request.isInSparseFlow ? 4 : isPipelined() ? CreditPool.MIN_GROUP_SIXTEENTHS : 3;
            if (!credit.getAccount().getPool().reserveGroupBytes(ownerGroupId, totalBytes, poolSixteenths)) {
                return false;
            }
            groupBytes = totalBytes;
        }
        boolean isReserved = growReservation(credit, replyBytes, false);
        if (!isReserved) {
            releaseCredit();
        }
        return isReserved;
    }

    /** Returns whether the router may keep a reply of {@code replyBytes}. */
    boolean reserveReply(int replyBytes) {
        if (credit == null) {
            return true;
        } else if (replyBytes > knownReplyBytes) {
            isTooLarge |= !credit.countReplyBytes(replyBytes - knownReplyBytes);
            knownReplyBytes = replyBytes;
        }
        return !isTooLarge && growReservation(credit, replyBytes, true);
    }

    /** Returns whether the router may keep the next fragment of a reply. Of the replies to several sends, it keeps the furthest. */
    boolean reserveFragment(int offset, int fragmentBytes) {
        if (isDecoding || offset < arrivedBytes || !reserveReply(offset + fragmentBytes - MAX_ENVELOPE_BYTES)) {
            return false;
        }
        arrivedBytes = offset + fragmentBytes;
        return true;
    }

    /** Returns whether a discarded reply would be kept now. The rest of the furthest one may never arrive, so it loses its precedence. */
    boolean reserveDiscardedReply(int messageBytes) {
        arrivedBytes = 0;
        return reserveReply(messageBytes - MAX_ENVELOPE_BYTES);
    }

    /** Must be repeated while the request waits for its group, because the connection's credit changes. */
    void recordWait(long nowNanos) {
        if (credit != null
                && request.isOrdered
                && request.admittingGroup != null
                && nowNanos - request.startNanos >= StallDetector.MIN_STALL_NANOS) {
            isStalled = true;
            credit.getAccount().recordStall(request.admittingGroup.route.groupId());
        }
    }

    boolean hasGroupBytes() {
        return groupBytes > 0;
    }

    void releaseCredit() {
        if (credit != null) {
            credit.getAccount().addBytes(-reservedBytes);
            if (groupBytes > 0) {
                credit.getAccount().getPool().releaseGroupBytes(groupId, groupBytes);
            }
            if (isStalled) {
                credit.getAccount().endStall();
            }
        }
        isStalled = false;
        // A readmitted request gets no report about its earlier sends.
        isDecoding = false;
        reservedBytes = 0;
        groupBytes = 0;
    }

    private int predictReplyBytes(RequestCredit source) {
        return request.isWrite || request.expectedReplyBytes != ReplySizeEstimator.UNKNOWN_BYTES
                ? request.expectedReplyBytes
                : source.getDefaultReplyBytes();
    }

    private boolean growReservation(RequestCredit source, int replyBytes, boolean isArriving) {
        // An ordered reply is copied when it is combined with others, split, or converted to RESP2.
        long copyCount = request.isOrdered && replyBytes >= AdmissionLimits.BULK_BYTES ? 2 : 1;
        long coveredBytes = replyBytes + (isArriving ? 0L : MAX_ENVELOPE_BYTES);
        long missingBytes = Math.max(MIN_RESERVED_BYTES, copyCount * coveredBytes) - reservedBytes;
        if (missingBytes > 0 && !source.reserveForGroup(missingBytes, groupId, isArriving)) {
            return false;
        }
        reservedBytes += Math.max(0, missingBytes);
        return true;
    }
}
