package io.shardgate.client;

import static io.shardgate.protocol.SessionToken.NO_SEQUENCE;

import io.shardgate.protocol.Limits;
import io.shardgate.protocol.MalformedReplyException;
import io.shardgate.protocol.RespReplyParser;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A multiplexed connection. A call's ID is its index in a table, and is reused only after its reply. */
final class RouterConnection extends RespConnection {
    private static final int NAMED_PUSH_ELEMENT_COUNT = 2;
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final CallDispatcher dispatcher;
    private final long routerTimeoutNanos;
    private final byte[] digits = new byte[20];

    /** The {@link TimeoutWatchdog} reads it too. */
    private @Nullable Call<?>[] callsById = new Call<?>[0];

    /** A permutation of all IDs, in which the free ones start at index {@link #pendingCount}. */
    private int[] freeIds = new int[0];

    /** The fragments of the large reply that is arriving. */
    private final List<byte[]> fragments = new ArrayList<>();

    private long fragmentBytes;
    private int pendingCount;
    private boolean isReady;
    private boolean isDraining;
    private boolean wasLastCallRefused;
    private boolean hasOwnReply;
    private long firstRefusalNanos;
    private long lastRefusalNanos;

    /** Whether a reply arrived, or none was owed, at some time since the last {@link #checkTimeouts}. */
    private boolean hasProgressed;

    private long lastProgressNanos = System.nanoTime();

    RouterConnection(ClientSettings settings, InetSocketAddress address, CallDispatcher dispatcher) {
        super(settings, address);
        this.dispatcher = dispatcher;
        routerTimeoutNanos = settings.getRouterTimeout().toNanos();
    }

    boolean canSendCall() {
        return isReady && !isDraining && isWritable();
    }

    /** Returns whether every reply for a router timeout has been {@code TRYAGAIN} or {@code TIMEOUT}, as if no node is reachable. */
    boolean isRefusing() {
        return wasLastCallRefused && lastRefusalNanos - firstRefusalNanos > routerTimeoutNanos;
    }

    /** A connection that has only inherited its refusals stays until its own probe is refused. */
    boolean needsReplacement() {
        return isRefusing() && hasOwnReply;
    }

    long getLastRefusalNanos() {
        return lastRefusalNanos;
    }

    /** Continues the refusals of an earlier connection to the same router. */
    void inheritRefusals(long refusalNanos) {
        wasLastCallRefused = true;
        lastRefusalNanos = refusalNanos;
        firstRefusalNanos = refusalNanos - 2 * routerTimeoutNanos;
    }

    /** A refusing router gets an occasional single call, which shows whether it has recovered. */
    boolean isAvoided() {
        return isRefusing() && (pendingCount > 0 || System.nanoTime() - lastRefusalNanos < PROBE_INTERVAL_NANOS);
    }

    /** Takes no further call, and disconnects after the last reply, so that no outcome becomes unknown. */
    void startDrain() {
        isDraining = true;
    }

    boolean isDraining() {
        return isDraining;
    }

    int getPendingCount() {
        return pendingCount;
    }

    /** Buffers the call until {@link #flushOutput}, and returns the number of buffered bytes. */
    int writeCall(Call<?> call) {
        if (call.isFinished) {
            return getOutput().getSize();
        }
        if (pendingCount == callsById.length) {
            callsById = Arrays.copyOf(callsById, Math.max(64, 2 * pendingCount));
            freeIds = new int[callsById.length];
            Arrays.setAll(freeIds, index -> index);
        }
        hasProgressed |= pendingCount == 0;
        int callId = freeIds[pendingCount++];
        callsById[callId] = call;
        call.lastConnection = this;
        call.encodeRequest(callId, getOutput(), digits);
        return getOutput().getSize();
    }

    /** Fails the calls that are past their deadline, and disconnects a router that has been silent for too long. */
    void checkTimeouts(long nowNanos) {
        if (isDraining && pendingCount == 0) {
            disconnectRouter("the router refused every call");
        } else if (hasProgressed || (isReady && pendingCount == 0)) {
            hasProgressed = false;
            lastProgressNanos = nowNanos;
        } else if (nowNanos - lastProgressNanos > routerTimeoutNanos) {
            disconnectRouter("no reply within routerTimeout=" + routerTimeoutNanos / 1_000_000 + " ms");
        }
        if (pendingCount > 0) {
            failOverdueCalls(nowNanos, "no reply within the call timeout");
        }
    }

    /** Callable from any thread. Another thread may miss a new call, and then finds it in a later check. */
    void failOverdueCalls(long nowNanos, String reason) {
        for (Call<?> call : callsById) {
            if (call != null) {
                call.failIfOverdue(nowNanos, reason);
            }
        }
    }

    @Override
    protected void handleOpen() {
        sendCommand(
                "MULTIPLEX",
                "FRAGMENTS",
                "DEADLINES",
                "POOLS",
                "CLIENT",
                dispatcher.clientName,
                "TRANSACTIONS",
                "SPLITS",
                "ENTRIES");
    }

    @Override
    protected void handleReply(RespReplyParser reply) {
        hasProgressed = true;
        if (reply.isError()) {
            closeConnection(reply.readError());
            return;
        }
        boolean isPush = reply.isPush();
        int elementCount = reply.readElementCount();
        if (isPush && elementCount == NAMED_PUSH_ELEMENT_COUNT) {
            handleNamedPush(reply);
            return;
        } else if (!isReady) {
            dispatcher.handleHandshake(this, reply);
            isReady = true;
            return;
        }
        long callId = reply.readInteger();
        long newSequence = reply.readInteger();
        Call<?> call = getCall(callId);
        if (isPush) {
            wasLastCallRefused = false;
            handleFragment(call, (int) callId, newSequence, reply);
            return;
        }
        String errorText = reply.isError() ? reply.readError() : null;
        recordReply(errorText);
        freeCallId((int) callId);
        dispatcher.recordAttemptEnd(
                call, errorText == null ? reply.getRemainingBytes() : 0, wasLastCallRefused ? errorText : null);
        if (call.isFinished) {
            return;
        }
        if (errorText == null) {
            call.completeCall(newSequence, reply);
        } else {
            dispatcher.handleCallError(call, errorText, newSequence);
        }
    }

    private void recordReply(@Nullable String errorText) {
        boolean isRefused =
                errorText != null && RetryPolicy.isRetryable(ShardgateException.parseErrorCode(errorText), false, true);
        if (isRefused) {
            lastRefusalNanos = System.nanoTime();
            firstRefusalNanos = wasLastCallRefused ? firstRefusalNanos : lastRefusalNanos;
        }
        wasLastCallRefused = isRefused;
        hasOwnReply = true;
    }

    /** After the last fragment, the call belongs to the thread that decodes large replies. */
    private void handleNamedPush(RespReplyParser push) {
        String pushName = push.readString();
        if (!"participants".equals(pushName)) {
            dispatcher.handleTopologyPush(pushName, push);
            return;
        }
        int participantCount = push.readElementCount() / 2;
        Call<?> call = getCall(Long.parseLong(push.readString()));
        for (int index = 0; index < participantCount; index++) {
            call.addParticipant(Integer.parseInt(push.readString()), Long.parseLong(push.readString()));
        }
    }

    private Call<?> getCall(long callId) {
        Call<?> call = callId >= 0 && callId < callsById.length ? callsById[(int) callId] : null;
        if (call == null) {
            throw new MalformedReplyException("reply has unknown callId=" + callId);
        }
        return call;
    }

    private void handleFragment(Call<?> call, int callId, long newSequence, RespReplyParser frame) {
        long remainingBytes = frame.readInteger();
        byte[] fragment = frame.readBytes();
        fragmentBytes += fragment == null ? 0 : fragment.length;
        if (fragment == null || fragmentBytes > 2L * Limits.MAX_REPLY_BYTES) {
            throw new MalformedReplyException("reply of callId=" + callId
                    + " has a null fragment or is too long at fragmentBytes=" + fragmentBytes);
        }
        fragments.add(fragment);
        if (remainingBytes > 0) {
            return;
        }
        byte[][] replyParts = fragments.toArray(byte[][]::new);
        int replyBytes = (int) fragmentBytes;
        fragments.clear();
        fragmentBytes = 0;
        freeCallId(callId);
        dispatcher.handleLargeReply(call, newSequence, replyParts, replyBytes);
    }

    private void freeCallId(int callId) {
        callsById[callId] = null;
        freeIds[--pendingCount] = callId;
    }

    @Override
    protected void handleProgress() {
        // Part of a large reply counts too.
        hasProgressed = true;
        dispatcher.sendCalls();
    }

    @Override
    protected void handleClose(String errorText) {
        fragments.clear();
        // The connection stays listed meanwhile, so that the watchdog finds its other calls if a callback blocks.
        for (int callId = 0; callId < callsById.length; callId++) {
            Call<?> call = callsById[callId];
            if (call == null) {
                continue;
            }
            freeCallId(callId);
            dispatcher.recordAttemptEnd(call, 0, null);
            if (!call.isFinished) {
                dispatcher.handleCallError(
                        call, RetryPolicy.DISCONNECTED + " before the reply: " + errorText, NO_SEQUENCE);
            }
        }
        dispatcher.handleDisconnect(this, isReady, errorText);
    }
}
