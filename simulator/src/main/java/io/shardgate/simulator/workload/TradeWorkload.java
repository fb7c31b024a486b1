package io.shardgate.simulator.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.shardgate.core.row.RowTables;
import io.shardgate.protocol.RequestIds;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.RouterHost;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.SeededRandom;
import io.shardgate.simulator.runtime.SimulationContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An open loop of checked trades between the players, and of reads of their wallets and gifts. */
public final class TradeWorkload {
    private static final int MAX_RUNNING_COUNT = 20;
    private static final int MAX_TRADER_COUNT = 6;

    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private final SeededRandom random;
    private final Players players;
    private final TradeLedger ledger = new TradeLedger();
    private final List<TradeSession> idleSessions = new ArrayList<>();
    private int runningCount;
    private int remainingBurstCount = 15;
    private boolean isStopped;

    public TradeWorkload(SimulatedCluster cluster, Players players) {
        this.cluster = cluster;
        this.players = players;
        context = cluster.getContext();
        random = context.random();
        new TradePointChecker(cluster, players, ledger).attachToArchive();
    }

    public void startLoad(long meanIntervalNanos) {
        if (!isStopped) {
            context.scheduler().scheduleAction(random.nextLong(2 * meanIntervalNanos), () -> {
                startOperation();
                startLoad(meanIntervalNanos);
            });
        }
    }

    /** Starts several operations soon, so that they conflict. */
    public void startBurst() {
        if (remainingBurstCount-- > 0) {
            long durationNanos = random.nextLogUniform(Durations.MILLISECOND, 100 * Durations.MILLISECOND);
            for (int count = random.nextInt(2, 8); count > 0; count--) {
                context.scheduler().scheduleAction(random.nextLong(durationNanos), this::startOperation);
            }
        }
    }

    public void stopLoad() {
        isStopped = true;
    }

    /** Every intent and decision must disappear without a client's help. The wallets must then have every confirmed trade, and no half one. */
    public void checkFinalState() {
        cluster.waitUntilResolved(() -> runningCount == 0
                ? Optional.empty()
                : Optional.of(runningCount + " trades or their reads have no reply"));
        // After a forced recovery, the decision of a possibly lost intent stays for the operator.
        cluster.waitUntilResolved(() -> findUnresolvedTransaction(cluster)
                .filter(_ -> context.coverage().getCount("shardgate_router_incomplete_transactions_total") == 0));
        List<Player> traders = List.copyOf(players.getAllPlayers());
        BitSet requiredTrades = ledger.copyConfirmedTrades();
        // A second pass checks each wallet against the trades that the first has found in the others.
        for (int index = 0; index < 2 * traders.size(); index++) {
            Player trader = traders.get(index % traders.size());
            requiredTrades.or(ledger.checkView(Map.of(trader, fetchWallet(trader)), requiredTrades));
        }
    }

    /** Names a primary that stores an intent or a decision. Each is longer than the marker row. */
    public static Optional<String> findUnresolvedTransaction(SimulatedCluster cluster) {
        return cluster.listStorageHosts().stream()
                .filter(host -> host.equals(cluster.findPrimary(host.getGroupId())))
                .filter(host -> requireNonNull(host.getDisk()).listRows(RowTables.TRANSACTIONS).stream()
                        .anyMatch(row -> row.length > Long.BYTES))
                .findFirst()
                .map(host -> host + " has an unresolved transaction");
    }

    private Map<String, String> fetchWallet(Player trader) {
        List<Reply> replies = new ArrayList<>();
        cluster.waitUntilResolved(() -> {
            replies.clear();
            RouterConnection.sendSingleCommand(chooseRouter(), createWalletRead(trader), replies::add);
            context.scheduler().runUntil(() -> !replies.isEmpty(), SimulatedCluster.LIVENESS_TIMEOUT_NANOS);
            return Optional.of(replies.getFirst())
                    .filter(Reply::isError)
                    .map(reply -> "the wallet of " + trader + " is unreadable: " + reply);
        });
        return replies.getFirst().getFields();
    }

    private void startOperation() {
        if (isStopped
                || runningCount >= MAX_RUNNING_COUNT
                || players.getAllPlayers().size() < 2) {
            return;
        }
        runningCount++;
        TradeSession session = idleSessions.size() < 3
                ? new TradeSession(random)
                : idleSessions.remove(random.nextInt(idleSessions.size()));
        Trade earlier = ledger.trades.isEmpty() ? null : random.chooseElement(ledger.trades);
        if (earlier != null && !earlier.requestId.isEmpty() && random.nextBoolean(0.1)) {
            sendTrade(session, earlier);
        } else if (random.nextBoolean(0.55)) {
            sendTrade(session, createTrade());
        } else {
            sendRead(session, chooseTraders());
        }
    }

    private Trade createTrade() {
        List<Player> traders = chooseTraders();
        Player payer = traders.getFirst();
        List<Trade> gifts = ledger.copyConfirmedTrades().stream()
                .mapToObj(ledger.trades::get)
                .filter(trade -> trade.payees.getFirst().equals(payer))
                .toList();
        int number = ledger.trades.size();
        String requestId = random.chooseElement(List.of(
                "",
                "trade" + number,
                new String(RequestIds.generateUuidV7(players.getWallClockMillis(), random), US_ASCII)));
        ledger.trades.add(new Trade(
                number,
                payer,
                traders.subList(1, traders.size()),
                random.nextInt(1, 60),
                gifts.isEmpty() || random.nextBoolean() ? null : random.chooseElement(gifts),
                requestId));
        return ledger.trades.getLast();
    }

    private void sendTrade(TradeSession session, Trade trade) {
        trade.openAttemptCount++;
        List<Player> traders =
                Stream.concat(Stream.of(trade.payer), trade.payees.stream()).toList();
        Consumer<Reply> handler = reply -> {
            countReply("trade", reply);
            if (ledger.checkReply(trade, reply) && !trade.requestId.isEmpty()) {
                session.seenTrades.set(trade.number);
            }
            if (reply.isError() && !trade.requestId.isEmpty() && !isStopped && random.nextBoolean(0.6)) {
                context.scheduler()
                        .scheduleAction(
                                random.nextLogUniform(1, 300 * Durations.MILLISECOND), () -> sendTrade(session, trade));
            } else {
                endOperation(session, traders);
            }
        };
        List<String> command = Commands.createTransaction(trade.createSteps());
        if (trade.requestId.isEmpty()) {
            RouterConnection.sendSingleCommand(chooseRouter(), command, handler);
        } else {
            session.sendCommand(chooseRouter(), traders.get(1 - trade.number % 2), trade.requestId, command, handler);
        }
    }

    /** Reads the wallets of all {@code traders}, or the wallet or the gifts of one. A plain read must see what any client has seen. */
    private void sendRead(TradeSession session, List<Player> traders) {
        boolean isPlain = random.nextBoolean(0.25);
        boolean isScan = random.nextBoolean(0.15);
        List<Player> readTraders = isScan || random.nextBoolean(0.6) ? List.of(random.chooseElement(traders)) : traders;
        Player first = readTraders.getFirst();
        List<String> command = isScan
                ? List.of("SCAN", "0", "MATCH", first.hashTag + ":gift*", "COUNT", "10000")
                : Commands.createTransaction(readTraders.stream()
                        .map(TradeWorkload::createWalletRead)
                        .toList());
        BitSet requiredTrades = isPlain ? ledger.copyConfirmedTrades() : session.seenTrades;
        Consumer<Reply> handler = reply -> {
            countReply(readTraders.size() > 1 ? "tradeView" : "tradeRead", reply);
            if (reply.isError()) {
                Commands.checkError(reply);
            } else if (isScan) {
                Set<String> keys = reply.getElement(1).getElements().stream()
                        .map(Reply::getText)
                        .collect(Collectors.toSet());
                requiredTrades.or(ledger.checkGifts(first, keys, requiredTrades));
            } else {
                Map<Player, Map<String, String>> wallets = new LinkedHashMap<>();
                readTraders.forEach(trader -> wallets.put(
                        trader, reply.getElement(1).getElement(wallets.size()).getFields()));
                requiredTrades.or(ledger.checkView(wallets, requiredTrades));
            }
            endOperation(session, traders);
        };
        if (isPlain) {
            RouterConnection.sendSingleCommand(chooseRouter(), command, handler);
        } else {
            session.sendCommand(chooseRouter(), first, "", command, handler);
        }
    }

    /** A read that directly follows a reply is the most likely to find a lock, or a replica that is behind. */
    private void endOperation(TradeSession session, List<Player> traders) {
        if (!isStopped && random.nextBoolean(0.5)) {
            sendRead(session, traders);
        } else {
            runningCount--;
            idleSessions.add(session);
        }
    }

    /** Returns two to four of a few players from all shards. */
    private List<Player> chooseTraders() {
        List<Player> all = players.getAllPlayers();
        List<Player> traders = IntStream.range(0, MAX_TRADER_COUNT)
                .mapToObj(index -> all.get(index * (all.size() - 1) / (MAX_TRADER_COUNT - 1)))
                .distinct()
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(traders, random);
        return traders.subList(0, Math.min(traders.size(), random.nextBoolean(0.7) ? 2 : random.nextInt(3, 5)));
    }

    private void countReply(String name, Reply reply) {
        context.coverage()
                .countEvent("client." + name
                        + (reply.isError() ? "." + reply.getText().split(" ", 2)[0] : ""));
    }

    private static List<String> createWalletRead(Player trader) {
        return List.of("HGETALL", Trade.getWalletKey(trader));
    }

    private RouterHost chooseRouter() {
        return random.chooseElement(cluster.getRouters());
    }
}
