package io.shardgate.acceptance.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.client.ClientSettings;
import io.shardgate.client.Commands;
import io.shardgate.client.OutcomeUnknownException;
import io.shardgate.client.Session;
import io.shardgate.client.ShardgateClient;
import io.shardgate.examples.DailyReward;
import io.shardgate.examples.GuildBank;
import io.shardgate.examples.Mailbox;
import io.shardgate.examples.Player;
import io.shardgate.examples.Purchases;
import io.shardgate.examples.Receipts;
import io.shardgate.examples.SessionLock;
import io.shardgate.examples.Trade;
import io.shardgate.protocol.RequestIds;
import io.shardgate.protocol.Slots;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each new session stands for a game server that knows nothing of the earlier ones. */
class ExamplesTest {
    private static final int SERVER_COUNT = 12;
    private static final String ITEM = "long sword";
    private static final Duration LEASE_DURATION = Duration.ofHours(1);

    private static ShardgateClient client;
    private static int playerCount;

    @BeforeAll
    static void connectClient() {
        client = createClient();
    }

    static ShardgateClient createClient() {
        ClusterFixture cluster = ClusterFixture.getSharedCluster();
        List<String> routers = IntStream.range(0, 2)
                .mapToObj(index -> ClusterFixture.HOST + ":" + cluster.getRouterPort(index))
                .toList();
        return ShardgateClient.connectToCluster(
                new ClientSettings(routers).setCallTimeout(ClusterFixture.WAIT_TIMEOUT));
    }

    @AfterAll
    static void closeClient() {
        client.close();
    }

    @Test
    void neverOverspendsGold() {
        Player player = createPlayer(0, 350, 0);

        List<OptionalLong> results = runConcurrently(session -> Purchases.buyItem(session, player, ITEM, 100));

        assertThat(results.stream().flatMapToLong(OptionalLong::stream)).containsExactlyInAnyOrder(250L, 150L, 50L);
        assertPlayer(player, 50, 3);
    }

    @Test
    void repetitionWithAnIdFromAFastClockNeverDeniesADelayedPurchase() throws IOException {
        Player player = createPlayer(0, 500, 0);
        long idMillis =
                System.currentTimeMillis() + Duration.ofHours(1).plusSeconds(20).toMillis();
        String orderId = new String(RequestIds.generateUuidV7(idMillis, new Random()), UTF_8);
        try (RequestDelayProxy proxy =
                new RequestDelayProxy(session -> Purchases.buyItem(session, player, ITEM, 100, orderId))) {
            assertThatThrownBy(() -> Purchases.buyItem(client.createSession(), player, ITEM, 100, orderId))
                    .isInstanceOf(OutcomeUnknownException.class)
                    .hasMessageContaining("too far in the future");
            await().atMost(ClusterFixture.WAIT_TIMEOUT)
                    .ignoreException(OutcomeUnknownException.class)
                    .until(() -> Purchases.buyItem(client.createSession(), player, ITEM, 100, orderId)
                            .isPresent());
            proxy.deliverRequest();
        }
        assertPlayer(player, 400, 1);
    }

    @Test
    void grantsEachReceiptOnce() {
        Player player = createPlayer(0, 0, 0);

        assertThat(runConcurrently(session -> Receipts.grantReceipt(session, player, "receipt-1", 500)))
                .containsOnlyOnce(true);
        assertThat(Receipts.grantReceipt(client.createSession(), player, "receipt-2", 20))
                .isTrue();

        assertPlayer(player, 520, 0);
    }

    @Test
    void grantsOneDailyRewardAndRepeatsItsResult() {
        Player player = createPlayer(0, 0, 0);
        Session session = client.createSession();
        assertThat(runConcurrently(server -> DailyReward.claimReward(server, player, 50, "claim " + UUID.randomUUID())))
                .containsOnlyOnce(OptionalLong.of(50));
        assertThat(DailyReward.getRemainingCooldown(session, player)).isGreaterThan(Duration.ofHours(23));

        session.executeCommand(Commands.expireKey(player.getKey("dailyReward"), Duration.ZERO));

        assertThat(runConcurrently(server -> DailyReward.claimReward(server, player, 50, "repeated claim")))
                .containsOnly(OptionalLong.of(100));
        assertPlayer(player, 100, 0);
    }

    @Test
    void mailIsBoundedAndClaimedOnce() {
        Player player = createPlayer(0, 0, 0);
        Session session = client.createSession();
        for (int index = 0; index <= Mailbox.CAPACITY; index++) {
            assertThat(Mailbox.sendMail(session, player, "mail " + index, 5)).isEqualTo(index < Mailbox.CAPACITY);
        }

        assertThat(Mailbox.claimMail(session, player, "mail 0", 500)).isFalse();
        assertThat(runConcurrently(server -> Mailbox.claimMail(server, player, "mail 0", 5)))
                .containsOnlyOnce(true);
        assertThat(Mailbox.sendMail(session, player, "mail 0", 5)).isTrue();

        assertThat(Mailbox.listMail(session, player))
                .hasSize(Mailbox.CAPACITY - 1)
                .doesNotContainKey("mail 0");
        assertThat(session.executeCommand(Commands.getDeadline(player.getKey("mail"))))
                .isPresent();
        assertPlayer(player, 5, 0);
    }

    @Test
    void grantsLockToOneServer() {
        Player player = createPlayer(0, 10, 0);

        assertThat(runConcurrently(session -> new SessionLock(session, player, LEASE_DURATION).acquireProfile()))
                .filteredOn(Optional::isPresent)
                .containsExactly(Optional.of(Map.of("gold", "10")));
    }

    @Test
    void refusesSaveOfFormerLockOwner() {
        Player player = createPlayer(0, 10, 0);
        SessionLock first = new SessionLock(client.createSession(), player, LEASE_DURATION);
        SessionLock second = new SessionLock(client.createSession(), player, LEASE_DURATION);
        Session session = client.createSession();
        String lockKey = player.getKey("lock");
        assertThat(first.acquireProfile()).isPresent();
        assertThat(session.executeCommand(Commands.persistKey(lockKey)))
                .as("the lock had a lease")
                .isTrue();
        assertThat(first.saveProfile(Map.of("gold", "20"))).isTrue();
        assertThat(session.executeCommand(Commands.getRemainingTime(lockKey).withFreshRead())
                        .orElseThrow())
                .isGreaterThan(LEASE_DURATION.dividedBy(2));
        assertThat(second.acquireProfile()).isEmpty();

        session.executeCommand(Commands.expireKey(lockKey, Duration.ofMillis(1)));
        await().atMost(ClusterFixture.WAIT_TIMEOUT).until(() -> !session.executeCommand(Commands.hasKey(lockKey)));
        assertThat(second.acquireProfile()).contains(Map.of("gold", "20"));
        assertThat(second.saveProfile(Map.of("gold", "30"))).isTrue();

        assertThat(first.saveProfile(Map.of("gold", "21"))).isFalse();
        assertThat(first.releaseLock()).isFalse();
        assertThat(second.releaseLock()).isTrue();
        assertThat(first.acquireProfile()).contains(Map.of("gold", "30"));
    }

    @ParameterizedTest
    @ValueSource(longs = {99, 100})
    void repeatedTradeKeepsItsFirstResult(long buyerGold) {
        Trade trade = createTrade(buyerGold, 2);
        boolean expectsPayment = buyerGold >= trade.price();
        assertThat(trade.executeTrade(client.createSession(), "order")).isEqualTo(expectsPayment);

        Receipts.grantReceipt(
                client.createSession(),
                trade.buyer(),
                "receipt of " + trade.buyer().id(),
                1000);

        assertThat(trade.executeTrade(client.createSession(), "order")).isEqualTo(expectsPayment);
        assertPlayer(trade.seller(), expectsPayment ? 100 : 0, expectsPayment ? 1 : 2);
        assertPlayer(trade.buyer(), 1000 + (expectsPayment ? 0 : buyerGold), expectsPayment ? 1 : 0);
    }

    @Test
    void executesConcurrentlyRepeatedTradeOnce() {
        Trade trade = createTrade(1000, 5);

        assertThat(runConcurrently(session -> trade.executeTrade(session, "order")))
                .containsOnly(true);

        assertPlayer(trade.seller(), 100, 4);
        assertPlayer(trade.buyer(), 900, 1);
    }

    @Test
    void refusesTradeOfMissingItem() {
        Trade trade = createTrade(1000, 0);

        assertThat(trade.executeTrade(client.createSession(), createOrderId())).isFalse();

        assertPlayer(trade.seller(), 0, 0);
        assertPlayer(trade.buyer(), 1000, 0);
    }

    @Test
    void grantsReceiptToOneOfSeveralAccounts() {
        List<Player> players = createPlayers(0);
        Queue<Player> presenters = new ConcurrentLinkedQueue<>(players);

        runConcurrently(session -> Receipts.grantReceipt(session, presenters.remove(), "shared receipt", 500));

        assertThat(players.stream().map(ExamplesTest::readGold))
                .containsOnly("0", "500")
                .containsOnlyOnce("500");
    }

    @Test
    void grantsNoReceiptAgainAfterTheErasureOfItsPlayer() {
        Player payer = createPlayer(0, 0, 0);
        Session session = client.createSession();
        Receipts.grantReceipt(session, payer, "erased receipt", 500);
        session.executeCommand(Commands.eraseTag(payer.id()));

        assertThat(Receipts.grantReceipt(session, createPlayer(1, 0, 0), "erased receipt", 500))
                .isFalse();

        assertThat(session.executeCommand(Commands.getAllFields(payer.getProfileKey())))
                .isEmpty();
    }

    @Test
    void recordsTheGrantInTheHashThatEarlierServersCheck() {
        Player payer = createPlayer(0, 0, 0);
        Session session = client.createSession();

        Receipts.grantReceipt(session, payer, "redelivered receipt", 500);

        assertThat(session.executeCommand(Commands.getField(payer.getKey("receipts"), "redelivered receipt")))
                .contains("500");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void grantOfAnEarlierServerOutlivesTheErasure(boolean isPresentedBeforeErasure) {
        Player payer = createPlayer(0, 0, 0);
        Session session = client.createSession();
        String receiptId = "earlier receipt " + isPresentedBeforeErasure;
        Receipts.claimReceipt(session, payer, receiptId, 500);
        session.executeCommand(Commands.setField(payer.getKey("receipts"), receiptId, "500"));

        if (isPresentedBeforeErasure) {
            assertThat(Receipts.grantReceipt(session, payer, receiptId, 500)).isFalse();
        } else {
            Receipts.markClaimsGranted(session, payer);
        }
        session.executeCommand(Commands.eraseTag(payer.id()));

        assertThat(Receipts.grantReceipt(session, payer, receiptId, 500)).isFalse();
    }

    @Test
    void completesTheClaimOfACrashedServer() {
        Player payer = createPlayer(0, 0, 0);
        Player other = createPlayer(1, 0, 0);
        Receipts.claimReceipt(client.createSession(), payer, "interrupted receipt", 500);

        assertThat(Receipts.grantReceipt(client.createSession(), other, "interrupted receipt", 900))
                .isFalse();

        assertPlayer(payer, 500, 0);
        assertPlayer(other, 0, 0);
    }

    @Test
    void sellsListingToOneOfSeveralBuyers() {
        Player seller = createPlayer(0, 0, 1);
        List<Player> buyers = createPlayers(100);
        Queue<Player> waitingBuyers = new ConcurrentLinkedQueue<>(buyers);

        assertThat(runConcurrently(session -> new Trade("listing", seller, waitingBuyers.remove(), ITEM, 100)
                        .executeTrade(session, createOrderId())))
                .containsOnlyOnce(true);

        assertPlayer(seller, 100, 0);
        assertThat(buyers.stream().map(ExamplesTest::readGold)).containsOnlyOnce("0");
    }

    @Test
    void buyerPaysEachOfTwoSellersWithOneListingId() {
        Trade first = createTrade(200, 1);
        Trade second = new Trade(first.listingId(), createPlayer(0, 0, 1), first.buyer(), ITEM, 100);

        assertThat(first.executeTrade(client.createSession(), createOrderId())).isTrue();
        assertThat(second.executeTrade(client.createSession(), createOrderId())).isTrue();

        assertPlayer(first.buyer(), 0, 2);
    }

    @Test
    void delayedAttemptDoesNotCompleteARefusedTrade() throws IOException {
        Trade trade = createTrade(0, 1);

        try (RequestDelayProxy proxy = new RequestDelayProxy(session -> trade.executeTrade(session, "order"))) {
            assertThat(trade.executeTrade(client.createSession(), "order")).isFalse();
            Receipts.grantReceipt(
                    client.createSession(),
                    trade.buyer(),
                    "receipt of " + trade.buyer().id(),
                    100);
            proxy.deliverRequest();
        }

        assertPlayer(trade.seller(), 0, 1);
        assertPlayer(trade.buyer(), 100, 0);
        assertThat(trade.executeTrade(client.createSession(), "next order")).isTrue();
    }

    @Test
    void delayedAttemptDoesNotChargeForAnItemThatTheSellerHadLacked() throws IOException {
        Trade trade = createTrade(500, 0);

        try (RequestDelayProxy proxy = new RequestDelayProxy(session -> trade.executeTrade(session, "order"))) {
            assertThat(trade.executeTrade(client.createSession(), "order")).isFalse();
            client.createSession()
                    .executeCommand(Commands.incrementField(trade.seller().getInventoryKey(), ITEM, 1));
            proxy.deliverRequest();
        }

        assertPlayer(trade.seller(), 0, 1);
        assertPlayer(trade.buyer(), 500, 0);
    }

    @Test
    void guildBankIsNeverOverdrawn() {
        List<Player> members = createPlayers(100);
        GuildBank bank = new GuildBank(members.getFirst().id());
        Queue<Player> depositors = new ConcurrentLinkedQueue<>(members);
        Queue<Player> withdrawers = new ConcurrentLinkedQueue<>(members);

        assertThat(runConcurrently(session -> bank.depositGold(session, depositors.remove(), 100, createOrderId())))
                .containsOnly(true);
        assertThat(bank.depositGold(client.createSession(), members.getFirst(), 1, createOrderId()))
                .isFalse();
        runConcurrently(session -> bank.withdrawGold(session, withdrawers.remove(), 500, createOrderId()));

        assertThat(members.stream().map(ExamplesTest::readGold).filter(gold -> !gold.equals("0")))
                .containsExactly("500", "500");
        assertThat(client.createSession().executeCommand(Commands.getField(bank.getKey(), Player.GOLD_FIELD)))
                .contains("200");
    }

    @Test
    void saveKeepsTheGoldOfReceiptsTradesAndPurchases() {
        Trade trade = createTrade(100, 1);
        Player player = trade.seller();
        SessionLock lock = new SessionLock(client.createSession(), player, LEASE_DURATION);
        assertThat(lock.acquireProfile()).contains(Map.of("gold", "0"));

        Receipts.grantReceipt(client.createSession(), player, "receipt of " + player.id(), 500);
        trade.executeTrade(client.createSession(), createOrderId());
        Purchases.buyItem(client.createSession(), player, ITEM, 30);
        assertThat(lock.saveProfile(Map.of("gold", "7", "level", "2"))).isTrue();
        assertThat(lock.saveProfile(Map.of("gold", "7", "level", "3"))).isTrue();

        assertPlayer(player, 500 + 100 - 30 + 7, 1);
    }

    @Test
    void saveCannotSpendGoldThatAPurchaseTook() {
        Player player = createPlayer(0, 100, 0);
        SessionLock lock = new SessionLock(client.createSession(), player, LEASE_DURATION);
        assertThat(lock.acquireProfile()).isPresent();
        Purchases.buyItem(client.createSession(), player, ITEM, 100);

        assertThat(lock.saveProfile(Map.of("gold", "0", "level", "2"))).isFalse();
        assertThat(lock.acquireProfile()).contains(Map.of("gold", "0"));
    }

    private static String createOrderId() {
        return "order " + UUID.randomUUID();
    }

    private static List<Player> createPlayers(long gold) {
        return IntStream.range(0, SERVER_COUNT)
                .mapToObj(index -> createPlayer(index % 2, gold, 0))
                .toList();
    }

    private static String readGold(Player player) {
        return client.createSession()
                .executeCommand(Commands.getField(player.getProfileKey(), Player.GOLD_FIELD))
                .orElseThrow();
    }

    private static Trade createTrade(long buyerGold, long sellerItemCount) {
        return new Trade("trade-1", createPlayer(0, 0, sellerItemCount), createPlayer(1, buyerGold, 0), ITEM, 100);
    }

    private static Player createPlayer(int shardId, long gold, long itemCount) {
        Player player;
        do {
            player = new Player("example player " + playerCount++);
        } while (Slots.getShardId(Slots.computeSlot(player.getProfileKey().getBytes(UTF_8)), client.getShardCount())
                != shardId);
        Session session = client.createSession();
        session.executeCommand(Commands.incrementField(player.getProfileKey(), Player.GOLD_FIELD, gold));
        session.executeCommand(Commands.incrementField(player.getInventoryKey(), ITEM, itemCount));
        return player;
    }

    private static void assertPlayer(Player player, long expectedGold, long expectedItemCount) {
        Session session = client.createSession();
        assertThat(session.executeCommand(Commands.getField(player.getProfileKey(), Player.GOLD_FIELD)))
                .contains(Long.toString(expectedGold));
        assertThat(session.executeCommand(Commands.getField(player.getInventoryKey(), ITEM)))
                .contains(Long.toString(expectedItemCount));
    }

    private static <T> List<T> runConcurrently(Function<Session, T> action) {
        List<CompletableFuture<T>> results = IntStream.range(0, SERVER_COUNT)
                .mapToObj(_ -> CompletableFuture.supplyAsync(
                        () -> action.apply(client.createSession()), Thread::startVirtualThread))
                .toList();
        return results.stream().map(CompletableFuture::join).toList();
    }
}
