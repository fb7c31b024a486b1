package io.shardgate.acceptance.examples;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.client.Commands;
import io.shardgate.client.Session;
import io.shardgate.client.ShardgateClient;
import io.shardgate.client.ShardgateException;
import io.shardgate.examples.GuildBank;
import io.shardgate.examples.Player;
import io.shardgate.examples.Purchases;
import io.shardgate.examples.Receipts;
import io.shardgate.examples.SessionLock;
import io.shardgate.examples.Trade;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Game servers run all patterns on the same players and crash at random instants. Gold and items are conserved. */
class CombinedExamplesTest {
    private static final int SERVER_COUNT = 6;
    private static final int CRASHES_PER_SERVER = 25;
    private static final int MIN_OPERATIONS_PER_CRASH = 3;
    private static final long INITIAL_SWORD_COUNT = 20;
    private static final long RECEIPT_GOLD = 100;
    private static final long POTION_PRICE = 30;
    private static final String SWORD = "sword";
    private static final String POTION = "potion";

    /** A profile field with the sum of the gold changes that lock owners made in memory. */
    private static final String EARNED_FIELD = "earned";

    @AutoClose
    private final ShardgateClient client = ExamplesTest.createClient();

    private final List<Player> players = IntStream.range(0, 4)
            .mapToObj(index -> new Player("combined player " + index))
            .toList();
    private final Set<String> receiptIds = ConcurrentHashMap.newKeySet();
    private final Set<String> paidOrderIds = ConcurrentHashMap.newKeySet();
    private final Queue<Consumer<Session>> interruptedOperations = new ConcurrentLinkedQueue<>();
    private final GuildBank bank = new GuildBank("combined");
    private final AtomicLong lockCount = new AtomicLong();

    @Test
    void conservesGoldAndItemsThroughCrashes() {
        Session session = client.createSession();
        players.forEach(player ->
                session.executeCommand(Commands.incrementField(player.getInventoryKey(), SWORD, INITIAL_SWORD_COUNT)));

        IntStream.range(0, SERVER_COUNT)
                .mapToObj(seed -> CompletableFuture.runAsync(
                        () -> runCrashingServer(new Random(seed)), Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);

        interruptedOperations.forEach(operation -> operation.accept(session));

        assertThat(interruptedOperations).hasSize(SERVER_COUNT * CRASHES_PER_SERVER);
        assertThat(sumField(Player::getInventoryKey, SWORD)).isEqualTo(players.size() * INITIAL_SWORD_COUNT);
        assertThat(sumField(Player::getInventoryKey, POTION)).isPositive().isEqualTo(paidOrderIds.size());
        assertThat(sumField(Player::getProfileKey, Player.GOLD_FIELD) + readField(bank.getKey(), Player.GOLD_FIELD))
                .isEqualTo(receiptIds.size() * RECEIPT_GOLD
                        - paidOrderIds.size() * POTION_PRICE
                        + sumField(Player::getProfileKey, EARNED_FIELD));
        assertThat(players).allMatch(player -> readField(player.getProfileKey(), Player.GOLD_FIELD) >= 0);
    }

    /** Closing a client is a crash: its call in flight may or may not be applied, and it sends no further one. */
    private void runCrashingServer(Random random) {
        for (int crashIndex = 0; crashIndex < CRASHES_PER_SERVER; crashIndex++) {
            long crashDelayNanos = random.nextLong(Duration.ofMillis(20).toNanos());
            CompletableFuture<Boolean> progress = new CompletableFuture<>();
            CompletableFuture<Void> run;
            try (ShardgateClient server = ExamplesTest.createClient()) {
                run = CompletableFuture.runAsync(
                        () -> runUntilCrash(server.createSession(), random, progress), Thread::startVirtualThread);
                CompletableFuture.anyOf(progress, run).join();
                LockSupport.parkNanos(crashDelayNanos);
            }
            run.join();
        }
    }

    private void runUntilCrash(Session session, Random random, CompletableFuture<Boolean> progress) {
        for (int operationCount = 1; ; operationCount++) {
            Consumer<Session> operation = createOperation(random);
            try {
                operation.accept(session);
            } catch (ShardgateException failure) {
                assertThat(failure).hasMessageStartingWith(ShardgateException.CLOSED);
                interruptedOperations.add(operation);
                return;
            }
            if (operationCount == MIN_OPERATIONS_PER_CRASH) {
                progress.complete(true);
            }
        }
    }

    /** Receipt and listing IDs come from small ranges, so that several players use each. */
    private Consumer<Session> createOperation(Random random) {
        Player player = players.get(random.nextInt(players.size()));
        Player seller = players.get(random.nextInt(players.size()));
        String receiptId = "combined receipt " + random.nextInt(60);
        String orderId = "order " + random.nextLong();
        Trade trade = new Trade("listing " + random.nextInt(20), seller, player, SWORD, random.nextInt(200));
        long goldChange = random.nextLong(-20, 20);
        return switch (random.nextInt(6)) {
            case 0 ->
                session -> {
                    receiptIds.add(receiptId);
                    Receipts.grantReceipt(session, player, receiptId, RECEIPT_GOLD);
                };
            case 1 ->
                session -> Purchases.buyItem(session, player, POTION, POTION_PRICE, orderId)
                        .ifPresent(_ -> paidOrderIds.add(orderId));
            case 2 -> session -> trade.executeTrade(session, orderId);
            case 3 -> session -> bank.depositGold(session, player, POTION_PRICE, orderId);
            case 4 -> session -> bank.withdrawGold(session, player, POTION_PRICE, orderId);
            default -> session -> playWithLock(session, player, goldChange);
        };
    }

    private void playWithLock(Session session, Player player, long goldChange) {
        // Most attempts end the current lease, so that leases expire under their owners.
        if (lockCount.incrementAndGet() % 4 != 0) {
            session.executeCommand(Commands.expireKey(player.getKey("lock"), Duration.ofMillis(1)));
        }
        SessionLock lock = new SessionLock(session, player);
        lock.acquireProfile().ifPresent(profile -> {
            for (int saveIndex = 0; saveIndex < 2; saveIndex++) {
                for (String field : List.of(Player.GOLD_FIELD, EARNED_FIELD)) {
                    profile.put(field, Long.toString(Long.parseLong(profile.getOrDefault(field, "0")) + goldChange));
                }
                if (!lock.saveProfile(profile)) {
                    return;
                }
            }
            lock.releaseLock();
        });
    }

    private long sumField(Function<Player, String> keyGetter, String field) {
        return players.stream()
                .mapToLong(player -> readField(keyGetter.apply(player), field))
                .sum();
    }

    private long readField(String key, String field) {
        return Long.parseLong(client.createSession()
                .executeCommand(Commands.getField(key, field))
                .orElse("0"));
    }
}
