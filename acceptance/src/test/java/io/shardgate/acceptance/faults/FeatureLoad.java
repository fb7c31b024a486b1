package io.shardgate.acceptance.faults;

import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.RunningCommand;
import io.shardgate.client.ClientSettings;
import io.shardgate.client.Command;
import io.shardgate.client.Commands;
import io.shardgate.client.Session;
import io.shardgate.client.ShardgateClient;
import io.shardgate.client.ShardgateException;
import io.shardgate.client.Transaction;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisException;
import redis.clients.jedis.params.ScanParams;

/** The features that {@code bench} does not use: trades, expiring keys, splits and a continuous backup. */
final class FeatureLoad implements AutoCloseable {
    private static final int WALLET_COUNT = 16;
    private static final int MAX_SPLIT_COUNT = 4;
    private static final Duration LEASE_LIFETIME = Duration.ofSeconds(2);
    private static final Duration TRADE_INTERVAL = Duration.ofMillis(20);
    private static final Set<String> FAULT_ERROR_CODES =
            Set.of("TRYAGAIN", "TIMEOUT", "DISCONNECTED", ShardgateException.UNAVAILABLE);

    private final ClusterFixture cluster;
    private final String archiveUrl;
    private final ShardgateClient client;
    /** One thread makes all trades, so this predicts each read. */
    private final long[] expectedGold = new long[WALLET_COUNT];

    private final AtomicInteger tradeCount = new AtomicInteger();
    private final AtomicBoolean isRefusalAllowed = new AtomicBoolean();
    private final AtomicBoolean isSessionRefusalAllowed = new AtomicBoolean();
    private final FutureTask<Boolean> tradeTask = new FutureTask<>(this::runTrades);
    private final List<RunningCommand> splitCommands = new ArrayList<>();
    private volatile int lastRefusableTradeIndex = Integer.MAX_VALUE;
    private volatile boolean isStopped;

    FeatureLoad(ClusterFixture cluster) throws IOException {
        this.cluster = cluster;
        archiveUrl = "file://" + Files.createDirectory(cluster.getDirectory().resolve("archive"));
        cluster.runCommand("backup", "start", "--to", archiveUrl, "--interval", "2s")
                .assertSuccess();
        client = ShardgateClient.connectToCluster(new ClientSettings(cluster.listProcesses().stream()
                .filter(process -> process.get("role").asString().equals("router"))
                .map(process -> process.get("address").asString())
                .toList()));
        Thread.ofPlatform().name("trades").daemon().start(tradeTask);
    }

    /** Waits until a trade that begins after this call has completed. */
    void waitForTrade() {
        int expectedCount = tradeCount.get() + 2;
        await().atMost(WAIT_TIMEOUT).until(() -> tradeTask.isDone() || tradeCount.get() >= expectedCount);
        assertNoFailure();
    }

    /**
     * Allows for a known issue: a forced recovery that keeps all trades still refuses the open-ended entries from before it. The trading
     * session may get one {@code BADTOKEN}, which discards all of its entries. The stored reply of a trade that began before {@code recovery}
     * returned can restore its participant's entry, so the read of that participant may get a second one.
     */
    void runForcedRecovery(Runnable recovery) {
        isSessionRefusalAllowed.set(true);
        isRefusalAllowed.set(true);
        recovery.run();
        lastRefusableTradeIndex = tradeCount.get();
    }

    /** The split races with the moves and with the caller's next fault, so it may be refused. */
    void startSplit() {
        if (splitCommands.size() < MAX_SPLIT_COUNT) {
            splitCommands.add(cluster.startCommand("split", "--shard", splitCommands.size()));
        }
    }

    /** Must follow the end of the moves. */
    void stopAndVerify() {
        isStopped = true;
        await().atMost(WAIT_TIMEOUT).until(tradeTask::isDone);
        assertNoFailure();
        isSessionRefusalAllowed.set(false);
        for (int walletIndex = 0; walletIndex < WALLET_COUNT; walletIndex++) {
            assertWallet(client.createSession(), walletIndex);
        }
        await().atMost(WAIT_TIMEOUT)
                .until(() ->
                        cluster.runCommand("split", "--shard", MAX_SPLIT_COUNT).exitCode() == 0);
        await().atMost(WAIT_TIMEOUT)
                .ignoreExceptionsInstanceOf(JedisException.class)
                .untilAsserted(() -> assertThat(listLeaseKeys()).isEmpty());
        Instant endTime = Instant.now();
        await().atMost(WAIT_TIMEOUT)
                .ignoreExceptions()
                .until(() -> fetchLatestRestoreTime().isAfter(endTime));
        cluster.runCommand("backup", "verify", "--from", archiveUrl).assertSuccess();
    }

    @Override
    public void close() {
        isStopped = true;
        tradeTask.cancel(true);
        splitCommands.forEach(RunningCommand::close);
        client.close();
    }

    private boolean runTrades() throws InterruptedException {
        Random random = new Random(1);
        Session session = client.createSession();
        while (!isStopped) {
            int sellerIndex = random.nextInt(WALLET_COUNT);
            int buyerIndex = (sellerIndex + random.nextInt(1, WALLET_COUNT)) % WALLET_COUNT;
            int price = random.nextInt(1, 100);
            String tradeId = "trade-" + tradeCount.get();
            executeWithRetries(
                    session,
                    new Transaction()
                            .addCommand(Commands.incrementField(formatKey(sellerIndex, "wallet"), "gold", price))
                            .addCommand(Commands.incrementField(formatKey(buyerIndex, "wallet"), "gold", -price))
                            .addCommand(
                                    Commands.setValue(formatKey(buyerIndex, "lease:" + tradeId), "1", LEASE_LIFETIME))
                            .buildCommand()
                            .withRequestId(tradeId));
            expectedGold[sellerIndex] += price;
            expectedGold[buyerIndex] -= price;
            assertParticipantWallet(session, buyerIndex);
            assertWallet(session, random.nextInt(WALLET_COUNT));
            tradeCount.incrementAndGet();
            Thread.sleep(TRADE_INTERVAL);
        }
        return true;
    }

    private void assertParticipantWallet(Session session, int walletIndex) {
        try {
            assertWallet(session, walletIndex);
        } catch (ShardgateException error) {
            if (!error.getErrorCode().equals("BADTOKEN")
                    || tradeCount.get() > lastRefusableTradeIndex
                    || !isRefusalAllowed.getAndSet(false)) {
                throw error;
            }
            assertWallet(session, walletIndex);
        }
    }

    private void assertWallet(Session session, int walletIndex) {
        String key = formatKey(walletIndex, "wallet");
        assertThat(executeWithRetries(session, Commands.getField(key, "gold")).orElse("0"))
                .as("the gold of %s after tradeCount=%s", key, tradeCount)
                .isEqualTo(Long.toString(expectedGold[walletIndex]));
    }

    private void assertNoFailure() {
        if (tradeTask.state() == FutureTask.State.FAILED) {
            throw new AssertionError("the trades have failed", tradeTask.exceptionNow());
        }
    }

    /** A scan lists an expired key until the sweep has deleted it. */
    private List<String> listLeaseKeys() {
        try (Jedis jedis = cluster.connectJedis(0)) {
            List<String> keys = new ArrayList<>();
            for (int walletIndex = 0; walletIndex < WALLET_COUNT; walletIndex++) {
                ScanParams parameters = new ScanParams()
                        .match(formatKey(walletIndex, "lease:*"))
                        .count(10_000);
                keys.addAll(
                        jedis.scan(ScanParams.SCAN_POINTER_START, parameters).getResult());
            }
            return keys;
        }
    }

    private Instant fetchLatestRestoreTime() {
        return Instant.parse(cluster.runCommand("backup", "status", "--json")
                .parseJson()
                .get("latestRestoreTime")
                .asString());
    }

    /** Repeats a call that a fault has failed, or that {@link #runForcedRecovery} allows to be refused, and fails on any other error. */
    private <T> T executeWithRetries(Session session, Command<T> command) {
        long deadlineNanos = System.nanoTime() + 2 * WAIT_TIMEOUT.toNanos();
        while (true) {
            try {
                return session.executeCommand(command);
            } catch (ShardgateException error) {
                boolean isRetryable = FAULT_ERROR_CODES.contains(error.getErrorCode())
                        || (error.getErrorCode().equals("BADTOKEN") && isSessionRefusalAllowed.getAndSet(false));
                if (!isRetryable || System.nanoTime() - deadlineNanos > 0) {
                    throw error;
                }
            }
        }
    }

    private static String formatKey(int walletIndex, String name) {
        return "{trader-" + walletIndex + "}:" + name;
    }
}
