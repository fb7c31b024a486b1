package io.shardgate.cli.process;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;

/** ZooKeeper logs an error for each failed connection, with which one peer could displace all other log lines. */
final class ZooKeeperLogLimit extends Filter<ILoggingEvent> {
    static final int MAX_ERRORS_PER_PERIOD = 20;
    private static final long PERIOD_MILLIS = 20_000;

    private long periodIndex;
    private long errorCount;

    @Override
    public FilterReply decide(ILoggingEvent event) {
        boolean isLimited =
                event.getLevel().equals(Level.ERROR) && event.getLoggerName().startsWith("org.apache.zookeeper");
        return isLimited && countError(event.getTimeStamp() / PERIOD_MILLIS) > MAX_ERRORS_PER_PERIOD
                ? FilterReply.DENY
                : FilterReply.NEUTRAL;
    }

    private synchronized long countError(long eventPeriodIndex) {
        errorCount = eventPeriodIndex == periodIndex ? errorCount + 1 : 1;
        periodIndex = eventPeriodIndex;
        return errorCount;
    }
}
