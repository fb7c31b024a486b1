package io.shardgate.router.connection;

import io.shardgate.router.Router;
import java.util.ArrayList;
import java.util.List;

/**
 * Counts {@code --ordered-timeout} from the read that completed a command. If it counted from the parsing, each window of a backlog would
 * wait for its own timeout, and the backlog would grow for as long as a group is down.
 */
final class CommandDeadlines {
    /** Bounds {@link #reads}, because closer reads share an entry. */
    private static final int ENTRIES_PER_TIMEOUT = 64;

    private record Read(long startOffset, long deadlineNanos) {}

    private final Router router;
    private final ClientChannel channel;
    private final List<Read> reads = new ArrayList<>(0);

    CommandDeadlines(Router router, ClientChannel channel) {
        this.router = router;
        this.channel = channel;
    }

    /** Reports new input, before the channel counts it. */
    void handleInputArrival() {
        if (!router.getSettings().hasOrderedTimeout()) {
            return;
        } else if (!channel.hasUnparsedInput()) {
            reads.clear();
        } else if (reads.size() > ENTRIES_PER_TIMEOUT + 1) {
            reads.removeFirst();
        }
        long deadlineNanos = router.computeOrderedDeadlineNanos();
        long resolutionNanos = router.getSettings().getOrderedTimeoutNanos() / ENTRIES_PER_TIMEOUT;
        if (reads.isEmpty() || deadlineNanos - reads.getLast().deadlineNanos() >= resolutionNanos) {
            reads.add(new Read(channel.getReceivedBytes(), deadlineNanos));
        }
    }

    /** Returns the deadline of the command that was parsed last. */
    long computeDeadlineNanos() {
        while (reads.size() > 1 && reads.get(1).startOffset() < channel.getParsedBytes()) {
            reads.removeFirst();
        }
        return reads.isEmpty()
                ? router.computeOrderedDeadlineNanos()
                : reads.getFirst().deadlineNanos();
    }
}
