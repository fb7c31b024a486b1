package io.shardgate.bench.scenario;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.shardgate.bench.driver.PipelinedConnection;
import io.shardgate.bench.options.ConnectionOptions;
import io.shardgate.bench.wide.Step;
import io.shardgate.client.ClientSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/** RESP connections, spread over the routers, each of which repeats a {@code SCAN} without a match until closed. */
final class ScanFlood implements AutoCloseable {
    static final int PAGE_KEY_COUNT = 10_000;

    private static final Duration RECONNECT_DELAY = Duration.ofMillis(100);
    private static final List<byte[][]> SCAN =
            Collections.singletonList(Step.encodeArguments("SCAN", 0, "MATCH", "*:banned", "COUNT", PAGE_KEY_COUNT));

    final LongAdder answeredCount = new LongAdder();
    final LongAdder failedCount = new LongAdder();

    private final EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

    ScanFlood(ConnectionOptions options, List<String> routers, int connectionCount) throws IOException {
        List<ClientSettings> settingsByRouter = new ArrayList<>();
        for (String router : routers) {
            settingsByRouter.add(options.createSettings(List.of(router)));
        }
        for (int index = 0; index < connectionCount; index++) {
            ClientSettings settings = settingsByRouter.get(index % routers.size());
            executor.execute(() -> repeatScans(settings));
        }
    }

    private void repeatScans(ClientSettings settings) {
        while (!executor.isShutdown()) {
            try (PipelinedConnection connection = new PipelinedConnection(settings, eventLoops.next())) {
                while (!executor.isShutdown()) {
                    boolean isAnswered = connection.executeCommands(SCAN).getFirst() instanceof List<?>;
                    (isAnswered ? answeredCount : failedCount).increment();
                }
            } catch (IOException e) {
                failedCount.increment();
                LockSupport.parkNanos(RECONNECT_DELAY.toNanos());
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                return;
            }
        }
    }

    @Override
    public void close() {
        executor.close();
        eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
