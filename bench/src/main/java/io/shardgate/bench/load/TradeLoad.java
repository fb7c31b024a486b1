package io.shardgate.bench.load;

import io.shardgate.client.Command;
import io.shardgate.client.Commands;
import io.shardgate.client.Session;
import io.shardgate.client.ShardgateClient;
import io.shardgate.client.Transaction;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Purchases, reads and trades of players with their own sessions. A purchase creates an item for its gold, and a trade conserves both. */
public final class TradeLoad {
    private static final long INITIAL_COUNT = 1_000_000;
    private static final long PRICE = 3;
    private static final String GOLD = "gold";
    private static final String ITEM = "sword";

    private final String keyPrefix =
            "{" + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextInt()) + ":";
    private final List<Session> sessions;
    private final ZipfSampler sampler;
    private final LoadContext context;
    private final LongAdder purchaseCount = new LongAdder();

    /** A command, and the player whose session runs it. */
    public record Operation(int playerIndex, Command<?> command, boolean isWrite) {}

    /** The player with the index {@code playerCount} is a guild bank. */
    public TradeLoad(LoadContext context, ShardgateClient client, int playerCount, double zipfExponent) {
        if (playerCount < 3) {
            throw new IllegalArgumentException("trades need --players of at least 3, not " + playerCount);
        }
        this.context = context;
        sessions =
                Stream.generate(client::createSession).limit(playerCount + 1L).toList();
        sampler = new ZipfSampler(playerCount, zipfExponent);
    }

    public void createPlayers(BlockingRequests requests) throws IOException, InterruptedException {
        requests.runTasks(
                "create the traders",
                sessions.size(),
                index -> sessions.get(index)
                        .executeCommand(new Transaction()
                                .addCommand(Commands.incrementField(getProfileKey(index), GOLD, INITIAL_COUNT))
                                .addCommand(Commands.incrementField(getInventoryKey(index), ITEM, INITIAL_COUNT))
                                .buildCommand()));
    }

    /** Returns a read, or with {@code writeShare} a write, of which {@code tradeShare} are trades. */
    public Operation createOperation(double writeShare, double tradeShare) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        int buyerIndex = sampler.drawRank(random);
        if (random.nextDouble() >= writeShare) {
            return new Operation(buyerIndex, Commands.getAllFields(getProfileKey(buyerIndex)), false);
        }
        Transaction transaction = addPurchase(new Transaction(), buyerIndex);
        if (random.nextDouble() < tradeShare) {
            int sellerIndex = sampler.drawRank(random);
            addSale(transaction, sellerIndex == buyerIndex ? sellerIndex + 1 : sellerIndex);
        } else {
            purchaseCount.increment();
        }
        return new Operation(buyerIndex, transaction.buildCommand(), true);
    }

    /** Returns a player's purchase from the guild bank. The bank is locked unless it is the home. */
    public Operation createBankTrade(int playerIndex, boolean isBankHome) {
        int bankIndex = sessions.size() - 1;
        int buyerIndex = playerIndex % bankIndex;
        Transaction transaction = isBankHome
                ? addPurchase(addSale(new Transaction(), bankIndex), buyerIndex)
                : addSale(addPurchase(new Transaction(), buyerIndex), bankIndex);
        return new Operation(buyerIndex, transaction.buildCommand(), true);
    }

    /** Starts operations as a Poisson process, and measures each from its intended start. */
    public void runOpenLoop(double rate, Duration duration, Supplier<Operation> operations, Measurements measurements)
            throws InterruptedException {
        Semaphore completions = new Semaphore(0);
        int startedCount = 0;
        long endNanos = System.nanoTime() + duration.toNanos();
        for (long dueNanos = System.nanoTime();
                dueNanos - endNanos < 0;
                dueNanos += (long) (ThreadLocalRandom.current().nextExponential() * 1e9 / rate)) {
            while (dueNanos - System.nanoTime() > 0) {
                LockSupport.parkNanos(dueNanos - System.nanoTime());
            }
            startOperation(operations.get(), dueNanos, measurements, completions::release);
            startedCount++;
        }
        completions.acquire(startedCount);
    }

    /** Runs {@code loopCount} loops of consecutive operations. {@code operations} gets the index of the loop. */
    public void runClosedLoops(
            int loopCount, Duration duration, IntFunction<Operation> operations, Measurements measurements)
            throws InterruptedException {
        BlockingQueue<Integer> idleIndexes =
                new LinkedBlockingQueue<>(IntStream.range(0, loopCount).boxed().toList());
        long endNanos = System.nanoTime() + duration.toNanos();
        for (int runningCount = loopCount; runningCount > 0; ) {
            int index = idleIndexes.take();
            if (System.nanoTime() - endNanos < 0) {
                startOperation(operations.apply(index), System.nanoTime(), measurements, () -> idleIndexes.add(index));
            } else {
                runningCount--;
            }
        }
    }

    /** Returns by how much the sums of the gold and of the items differ from those that the purchases explain. */
    public long measureImbalance(BlockingRequests requests) throws IOException, InterruptedException {
        LongAdder goldChange = new LongAdder();
        LongAdder itemChange = new LongAdder();
        requests.runTasks("read the traders", sessions.size(), index -> {
            goldChange.add(readCount(index, getProfileKey(index), GOLD) - INITIAL_COUNT);
            itemChange.add(readCount(index, getInventoryKey(index), ITEM) - INITIAL_COUNT);
        });
        return Math.abs(goldChange.sum() + PRICE * purchaseCount.sum())
                + Math.abs(itemChange.sum() - purchaseCount.sum());
    }

    private long readCount(int playerIndex, String key, String field) {
        return Long.parseLong(sessions.get(playerIndex)
                .executeCommand(Commands.getField(key, field).withFreshRead())
                .orElse("0"));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The action records a failure.
    private void startOperation(Operation operation, long startNanos, Measurements measurements, Runnable callback) {
        sessions.get(operation.playerIndex).submitCommand(operation.command).whenComplete((_, failure) -> {
            long latencyNanos = System.nanoTime() - startNanos;
            context.answerCount.increment();
            synchronized (measurements) {
                if (failure == null) {
                    Measurements.recordNanos(
                            operation.isWrite ? measurements.writeMicros : measurements.readMicros, latencyNanos);
                } else {
                    context.errorCount.increment();
                    Measurements.recordNanos(measurements.failureMicros, latencyNanos);
                    measurements.errorCounts.merge(failure.getClass().getSimpleName(), 1L, Long::sum);
                    measurements.errorExamples.putIfAbsent(
                            failure.getClass().getSimpleName(), String.valueOf(failure.getMessage()));
                }
            }
            callback.run();
        });
    }

    private Transaction addPurchase(Transaction transaction, int playerIndex) {
        return transaction
                .requireField(getProfileKey(playerIndex), GOLD, Transaction.Comparison.GE, PRICE)
                .addCommand(Commands.incrementField(getProfileKey(playerIndex), GOLD, -PRICE))
                .addCommand(Commands.incrementField(getInventoryKey(playerIndex), ITEM, 1));
    }

    private Transaction addSale(Transaction transaction, int playerIndex) {
        return transaction
                .requireField(getInventoryKey(playerIndex), ITEM, Transaction.Comparison.GE, 1)
                .addCommand(Commands.incrementField(getInventoryKey(playerIndex), ITEM, -1))
                .addCommand(Commands.incrementField(getProfileKey(playerIndex), GOLD, PRICE));
    }

    private String getProfileKey(int playerIndex) {
        return keyPrefix + playerIndex + "}:profile";
    }

    private String getInventoryKey(int playerIndex) {
        return keyPrefix + playerIndex + "}:inventory";
    }
}
