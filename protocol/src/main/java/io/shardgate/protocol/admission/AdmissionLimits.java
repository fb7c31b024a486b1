package io.shardgate.protocol.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** The limits of admission control. All of them derive from the first four. */
public final class AdmissionLimits {
    /** The time within which a router answers, by default. */
    public static final long REQUEST_TIMEOUT_NANOS = MILLISECONDS.toNanos(1_500);

    /** The longest time for which one queue occupies an event loop, before that loop reads its sockets again. */
    public static final long TIME_SLICE_NANOS = MILLISECONDS.toNanos(1);

    /** The size of a request or reply from which its bytes cost more than its handling; see {@link TrafficClass#BULK}. */
    public static final int BULK_BYTES = 32 << 10;

    /** A request with more arguments is parsed and encoded on the worker thread of its event loop. */
    public static final int MAX_INLINE_ARGUMENT_COUNT = 8192;

    /** The limit on the requests in one queue. */
    public static final int MAX_QUEUE_LENGTH = 16_384;

    /** A request that started after a longer wait would probably time out, and a write would then have an unknown outcome. */
    public static final long MAX_QUEUE_WAIT_NANOS = REQUEST_TIMEOUT_NANOS / 2;

    /** A queue that has not been empty for this long is an overload, and no longer a burst. */
    public static final long MAX_BURST_NANOS = REQUEST_TIMEOUT_NANOS / 5;

    /** The wait of a read on an overloaded node. It is short, because another member may have capacity. */
    public static final long MAX_READ_WAIT_NANOS = REQUEST_TIMEOUT_NANOS / 30;

    /** A router sends a read to another member after this long. */
    public static final long READ_RESEND_NANOS = REQUEST_TIMEOUT_NANOS * 2 / 5;

    /** A router keeps no more requests on a node than that node answers in this time. It exceeds any round trip. */
    public static final long MAX_NODE_DELAY_NANOS = READ_RESEND_NANOS * 2 / 3;

    /** A shorter queue is slow because of a pause or of cold code, and refusing its requests would save little. */
    public static final int MIN_SHEDDING_LENGTH = MAX_QUEUE_LENGTH / 32;

    /** The requests and expected replies for which a router reserves memory in one pipeline. */
    public static final long CONNECTION_WINDOW_BYTES = 512L * BULK_BYTES;

    /** The expected replies of bulk reads that keep one event loop busy. More would only queue in its sockets. */
    public static final long BULK_WINDOW_BYTES = 32L * BULK_BYTES;

    private AdmissionLimits() {}
}
