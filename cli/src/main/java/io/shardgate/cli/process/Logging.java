package io.shardgate.cli.process;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.OutputStreamAppender;
import ch.qos.logback.core.rolling.RollingFileAppender;
import ch.qos.logback.core.rolling.RollingPolicyBase;
import ch.qos.logback.core.rolling.SizeBasedTriggeringPolicy;
import ch.qos.logback.core.spi.ContextAwareBase;
import ch.qos.logback.core.util.Duration;
import ch.qos.logback.core.util.FileSize;
import io.shardgate.cli.text.CliException;
import io.shardgate.server.ProcessRunner;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Configures Logback in code, which starts faster than XML. Only server processes log. */
public final class Logging extends ContextAwareBase implements Configurator {
    private static final String PATTERN =
            "%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level [%thread] %logger{0}: %replace(%msg){'\\p{Cc}','?'}%n%ex";
    private static final FileSize MAX_FILE_SIZE = FileSize.valueOf("10MB");
    private static final int ROTATED_FILE_COUNT = 2;
    private static final int QUEUE_CAPACITY = 4096;

    /** Called by Logback, through the service loader, before the first logger is used. */
    @Override
    public ExecutionStatus configure(LoggerContext context) {
        context.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(Level.OFF);
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }

    /** Logs to {@code file}, or to stderr if that is null. */
    public static void configureServerLog(@Nullable Path file, org.slf4j.event.Level level) {
        LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
        PatternLayoutEncoder encoder = new PatternLayoutEncoder();
        encoder.setContext(context);
        encoder.setPattern(PATTERN);
        encoder.start();

        OutputStreamAppender<ILoggingEvent> appender =
                file == null ? createConsoleAppender() : createFileAppender(context, file);
        appender.setContext(context);
        appender.setEncoder(encoder);
        appender.start();
        if (!appender.isStarted()) {
            throw new CliException("cannot write --log-file " + file);
        }

        // An event loop must not block on a busy disk or a full pipe, so a full queue drops events.
        AsyncAppender queue = new AsyncAppender() {
            @Override
            protected void append(ILoggingEvent event) {
                if (event.getLevel().equals(Level.ERROR)
                        || event.getLoggerName().equals(ProcessRunner.class.getName())) {
                    // The process may halt next.
                    appender.doAppend(event);
                } else {
                    super.append(event);
                }
            }
        };
        queue.setContext(context);
        queue.setQueueSize(QUEUE_CAPACITY);
        queue.setNeverBlock(true);
        queue.addFilter(new ZooKeeperLogLimit());
        queue.addAppender(appender);
        queue.start();

        Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
        root.setLevel(Level.convertAnSLF4JLevel(level));
        root.addAppender(queue);
        if (level.toInt() < org.slf4j.event.Level.INFO.toInt()) {
            // The S3 library and the JDK's HTTP client would log the headers of each request, with its credentials.
            List.of("software.amazon", "sun.net.www")
                    .forEach(name -> context.getLogger(name).setLevel(Level.INFO));
        } else if (level == org.slf4j.event.Level.INFO) {
            // ZooKeeper and Curator warn, with a stack trace, of each attempt to reach a stopped member.
            context.getLogger("org.apache").setLevel(Level.ERROR);
        }
    }

    private static ConsoleAppender<ILoggingEvent> createConsoleAppender() {
        ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
        appender.setTarget("System.err");
        return appender;
    }

    private static RollingFileAppender<ILoggingEvent> createFileAppender(LoggerContext context, Path file) {
        RollingFileAppender<ILoggingEvent> appender = new RollingFileAppender<>();
        appender.setFile(file.toString());

        RollingPolicyBase rotation = new NumberedRotation();
        rotation.setContext(context);
        rotation.setParent(appender);
        rotation.start();
        appender.setRollingPolicy(rotation);

        SizeBasedTriggeringPolicy<ILoggingEvent> trigger = new SizeBasedTriggeringPolicy<>();
        trigger.setMaxFileSize(MAX_FILE_SIZE);
        // By default, the size is checked only once a minute.
        trigger.setCheckIncrement(Duration.buildByMilliseconds(0));
        trigger.start();
        appender.setTriggeringPolicy(trigger);
        return appender;
    }

    /** Logback's own policies parse the path as a pattern, which fails for a directory name with a percent sign. */
    private static final class NumberedRotation extends RollingPolicyBase {
        @Override
        public String getActiveFileName() {
            return getParentsRawFileProperty();
        }

        @Override
        public void rollover() {
            String name = getActiveFileName();
            for (int index = ROTATED_FILE_COUNT; index > 0; index--) {
                new File(index == 1 ? name : name + "." + (index - 1)).renameTo(new File(name + "." + index));
            }
        }
    }
}
