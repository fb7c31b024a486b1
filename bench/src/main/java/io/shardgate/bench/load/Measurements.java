package io.shardgate.bench.load;

import io.shardgate.bench.driver.Request.Answer;
import io.shardgate.bench.driver.Request.RequestType;
import io.shardgate.client.ShardgateException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** Latencies in microseconds from the intended send time, and errors. Read the fields only after the load has ended. */
public final class Measurements {
    private static final long MAX_MICROS = TimeUnit.HOURS.toMicros(1);

    public final Histogram readMicros = createHistogram();
    public final Histogram writeMicros = createHistogram();

    /** Reads of a whole player, which {@link #readMicros} does not include. */
    public final Histogram loginMicros = createHistogram();

    public final Histogram failureMicros = createHistogram();

    /** The part of the latency that passed before the generator submitted the request. */
    public final Histogram sendDelayMicros = createHistogram();

    /** By outcome and error code. */
    public final Map<String, Long> errorCounts = new TreeMap<>();

    public final Map<String, String> errorExamples = new TreeMap<>();

    public static Histogram createHistogram() {
        return new Histogram(MAX_MICROS, 3);
    }

    public static void recordNanos(Histogram histogram, long nanos) {
        histogram.recordValue(Math.clamp(nanos / 1000, 0, MAX_MICROS));
    }

    static <T> T selectByType(RequestType type, T forReads, T forWrites, T forLogins) {
        return switch (type) {
            case READ_PROFILE, READ_INVENTORY, READ_ITEM -> forReads;
            case CREATE, PURCHASE -> forWrites;
            case READ_PLAYER -> forLogins;
        };
    }

    synchronized void recordAnswer(RequestType type, Answer answer, long sendDelayNanos, long latencyNanos) {
        recordNanos(sendDelayMicros, sendDelayNanos);
        if (answer.errorText().isEmpty()) {
            recordNanos(selectByType(type, readMicros, writeMicros, loginMicros), latencyNanos);
            return;
        }
        recordNanos(failureMicros, latencyNanos);
        String kind = selectByType(type, "read ", "write ", "login ") + answer.outcome() + " "
                + ShardgateException.parseErrorCode(answer.errorText());
        errorCounts.merge(kind, 1L, Long::sum);
        errorExamples.putIfAbsent(kind, answer.errorText());
    }

    synchronized void addTo(Measurements total) {
        total.readMicros.add(readMicros);
        total.writeMicros.add(writeMicros);
        total.loginMicros.add(loginMicros);
        total.failureMicros.add(failureMicros);
        total.sendDelayMicros.add(sendDelayMicros);
        errorCounts.forEach((kind, count) -> total.errorCounts.merge(kind, count, Long::sum));
        errorExamples.forEach(total.errorExamples::putIfAbsent);
    }
}
