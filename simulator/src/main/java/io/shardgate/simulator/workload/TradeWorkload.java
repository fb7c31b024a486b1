package io.shardgate.simulator.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.shardgate.commands.transaction.TransactionRows;
import io.shardgate.core.admin.ClusterStatus.ShardStatus;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.row.RowTables;
import io.shardgate.protocol.command.CommandTable;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.CommitDecision;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.RouterHost;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.InvariantViolation;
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
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An open loop of checked trades between the players, and of reads of their wallets and gifts. */
public final class TradeWorkload implements FeatureLoad {
    private static final int OPERATION_COUNT = 66;
    private static final int MAX_RUNNING_COUNT = 20;
    private static final int MAX_TRADER_COUNT = 6;

    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private final SeededRandom random;
    private final Players players;
    private final TradeLedger ledger;
    private final HalfTradeChecker halfTrades;

    /** For each value of a note, the trades that were confirmed before its write began. */
    private final List<BitSet> earlierTradesByNote = new ArrayList<>();

    private final List<TradeSession> idleSessions = new ArrayList<>();
    private int runningCount;
    private int remainingBurstCount;
    private boolean isStopped;

    public TradeWorkload(SimulatedCluster cluster, Players players) {
        this.cluster = cluster;
        this.players = players;
        context = cluster.getContext();
        random = context.random();
        ledger = new TradeLedger(players);
        halfTrades = new HalfTradeChecker(cluster, ledger);
        cluster.getNetwork().addObserver(halfTrades);
        new TradePointChecker(cluster, players, ledger).attachToArchive();
    }

    /** A restore may have made the former tokens invalid. */
    @Override
    public void startLoad(long durationNanos) {
        isStopped = false;
        remainingBurstCount = 15;
        idleSessions.clear();
        for (int count = 0; count < OPERATION_COUNT; count++) {
            context.scheduler().scheduleAction(random.nextLong(durationNanos), this::startOperation);
        }
    }

    @Override
    public void startBurst() {
        if (remainingBurstCount-- > 0) {
            long durationNanos = random.nextLogUniform(Durations.MILLISECOND, 100 * Durations.MILLISECOND);
            for (int count = random.nextInt(2, 8); count > 0; count--) {
                context.scheduler().scheduleAction(random.nextLong(durationNanos), this::startOperation);
            }
        }
    }

    @Override
    public void stopLoad() {
        isStopped = true;
    }

    /**
     * Every intent and decision must disappear without a client's help, except a decision whose participant has lost its intent. The wallets
     * must then have every confirmed trade, and no half one that is not listed.
     */
    @Override
    public void checkFinalState() {
        waitForOperations();
        cluster.waitUntilResolved(() -> findUnresolvedTransaction(cluster, this::hasLostIntent));
        long incompleteCount = context.coverage().getCount("shardgate_router_incomplete_transactions_total");
        if (incompleteCount > 0 && !players.getLosses().hasLoss()) {
            throw new InvariantViolation(
                    "NoFalseIncompleteTrade",
                    "no write was lost, and the routers have incompleteCount=" + incompleteCount);
        }
        Map<Player, Map<String, String>> wallets = fetchWallets(cluster, players.getAllPlayers());
        ledger.checkView(wallets, ledger.copyConfirmedTrades());
        halfTrades.checkList(wallets);
        if (players.getLosses().hasLoss()) {
            retryHalfTrades(wallets);
            List.copyOf(idleSessions).forEach(this::readOwnTrades);
        }
    }

    @Override
    public void checkRestoredCluster(SimulatedCluster restored) {
        restored.waitUntilResolved(() -> findUnresolvedTransaction(restored, this::hasLostIntent));
        List<ShardStatus> shards = restored.fetchStatus().shards();
        List<Player> traders = players.getAllPlayers().stream()
                .filter(trader -> shards.stream().anyMatch(shard -> trader.isInShard(shard.shardId())))
                .toList();
        ledger.checkView(fetchWallets(restored, traders), new BitSet());
    }

    /** Names a primary that stores an intent or a decision. */
    public static Optional<String> findUnresolvedTransaction(SimulatedCluster cluster) {
        return findUnresolvedTransaction(cluster, _ -> false);
    }

    private static Optional<String> findUnresolvedTransaction(
            SimulatedCluster cluster, Predicate<CommitDecision> mayStay) {
        return cluster.listStorageHosts().stream()
                .filter(host -> host.equals(cluster.findPrimary(host.getGroupId())))
                .filter(host -> requireNonNull(host.getDisk()).listRowsWithKeys(RowTables.TRANSACTIONS).stream()
                        .filter(row -> !TransactionRows.isMarker(row.getKey()))
                        .anyMatch(row -> !TransactionRows.isDecision(row.getKey())
                                || !mayStay.test(CommitDecision.decodeValue(row.getValue()))))
                .findFirst()
                .map(host -> host + " has an unresolved transaction");
    }

    private boolean hasLostIntent(CommitDecision decision) {
        return decision.participants().stream()
                .anyMatch(participant -> players.getLosses()
                        .isSequenceLost(
                                players.findSmallestShardId(
                                        players.findOwner(participant.key()).orElseThrow()),
                                participant.prepareSequence()));
    }

    private void waitForOperations() {
        cluster.waitUntilResolved(() -> runningCount == 0
                ? Optional.empty()
                : Optional.of(runningCount + " trades or their reads have no reply"));
    }

    /** Each retry gets the stored reply in a new session, which must not then read a wallet without its part. */
    private void retryHalfTrades(Map<Player, Map<String, String>> wallets) {
        for (Trade trade : ledger.copyConfirmedTrades().stream()
                .mapToObj(ledger.trades::get)
                .toList()) {
            if (!trade.requestId.isEmpty()
                    && !ledger.mayHaveLostHome(trade)
                    && trade.listTraders().stream()
                            .anyMatch(trader ->
                                    !requireNonNull(wallets.get(trader)).containsKey(Integer.toString(trade.number)))) {
                context.coverage().countEvent("client.halfTradeRetry");
                runningCount++;
                sendTrade(new TradeSession(random, TradeSession.Client.TOKENS), trade);
            }
        }
        waitForOperations();
    }

    private void readOwnTrades(TradeSession session) {
        for (Player trader : session.ownTrades.stream()
                .mapToObj(ledger.trades::get)
                .flatMap(trade -> trade.listTraders().stream())
                .distinct()
                .toList()) {
            List<Reply> replies = new ArrayList<>();
            Player first = random.chooseElement(chooseTraders());
            List<String> command = Commands.createTransaction(Stream.of(first, trader)
                    .map(TradeWorkload::createWalletRead)
                    .toList());
            session.sendCommand(chooseRouter(), first, "", command, replies::add);
            context.scheduler().runUntil(() -> !replies.isEmpty(), SimulatedCluster.LIVENESS_TIMEOUT_NANOS);
            Commands.countReply(context, "ownTradeRead", replies.getFirst());
            if (!replies.getFirst().isError()) {
                ledger.checkOwnTrades(
                        trader,
                        replies.getFirst()
                                .getElement(1)
                                .getElement(1)
                                .getFields()
                                .keySet(),
                        session.ownTrades);
            }
        }
    }

    private static Map<Player, Map<String, String>> fetchWallets(SimulatedCluster cluster, List<Player> traders) {
        Map<Player, Map<String, String>> wallets = new LinkedHashMap<>();
        traders.forEach(trader -> wallets.put(
                trader, cluster.readUntilAnswered(createWalletRead(trader)).getFields()));
        return wallets;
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
        } else if (random.nextBoolean(0.05)) {
            session.mergeEmptyBranch(chooseRouter(), () -> endOperation(session, chooseTraders()));
        } else if (random.nextBoolean(0.1)) {
            sendObservedTrade(session);
        } else if (random.nextBoolean(0.55)) {
            sendTrade(
                    session,
                    createTrade(random.chooseElement(
                            List.of("", "trade" + ledger.trades.size(), players.generateExpiringId()))));
        } else {
            sendRead(session, chooseTraders());
        }
    }

    private Trade createTrade(String requestId) {
        List<Player> traders = chooseTraders();
        Player payer = traders.getFirst();
        List<Trade> gifts = ledger.copyConfirmedTrades().stream()
                .mapToObj(ledger.trades::get)
                .filter(trade -> trade.payees.getFirst().equals(payer))
                .toList();
        ledger.trades.add(new Trade(
                ledger.trades.size(),
                payer,
                traders.subList(1, traders.size()),
                random.nextInt(1, 60),
                gifts.isEmpty() || random.nextBoolean() ? null : random.chooseElement(gifts),
                requestId,
                context.scheduler().getNowNanos()));
        return ledger.trades.getLast();
    }

    private void sendTrade(TradeSession session, Trade trade) {
        trade.openAttemptCount++;

        Consumer<Reply> handler = reply -> {
            Commands.countReply(context, "trade", reply);
            if (discardIfRefused(reply)) {
                return;
            }
            if (ledger.checkReply(trade, reply) && !trade.requestId.isEmpty()) {
                session.seenTrades.set(trade.number);
                if (!session.usesCalls()) {
                    session.ownTrades.set(trade.number);
                }
            }

            if (reply.isError() && !trade.requestId.isEmpty() && !isStopped && random.nextBoolean(0.6)) {
                context.scheduler()
                        .scheduleAction(
                                random.nextLogUniform(1, 300 * Durations.MILLISECOND), () -> sendTrade(session, trade));
            } else {
                endOperation(session, trade.listTraders());
            }
        };
        List<String> command = Commands.createTransaction(trade.createSteps());
        if (trade.requestId.isEmpty()) {
            RouterConnection.sendSingleCommand(chooseRouter(), command, handler);
        } else {
            session.sendCommand(chooseRouter(), trade.getHome(), trade.requestId, command, handler);
        }
    }

    /** Ends the operation and its session if a forced recovery has made the token invalid. */
    private boolean discardIfRefused(Reply reply) {
        boolean isRefused =
                reply.hasErrorPrefix("BADTOKEN") && players.getLosses().hasLoss();
        runningCount -= isRefused ? 1 : 0;
        return isRefused;
    }

    /**
     * The session reads a participant's slot before and after another client's trade, so its token precedes the lock. In between, that client
     * writes a note in the slot. No trade locks it, so it overtakes the resolution, which is delayed.
     */
    private void sendObservedTrade(TradeSession session) {
        Trade trade = createTrade("");
        Player participant = trade.listTraders().stream()
                .filter(trader -> !trader.equals(trade.getHome()))
                .findFirst()
                .orElseThrow();
        sendSlotRead(session, participant, () -> {
            Fault delay = cluster.getNetwork()
                    .holdMessages(envelope -> envelope.message() instanceof DataRequest request
                            && CommandTable.findType(request.arguments()[0]) == CommandType.TXNRESOLVE
                            && new String(request.arguments()[1], US_ASCII).startsWith(participant.hashTag));
            context.scheduler()
                    .scheduleAction(
                            random.nextLogUniform(Durations.MILLISECOND, 200 * Durations.MILLISECOND), delay::endFault);
            trade.openAttemptCount++;
            RouterConnection.sendSingleCommand(
                    chooseRouter(), Commands.createTransaction(trade.createSteps()), reply -> {
                        ledger.checkReply(trade, reply);
                        earlierTradesByNote.add(ledger.copyConfirmedTrades());
                        RouterConnection.sendSingleCommand(
                                chooseRouter(),
                                List.of(
                                        "SET",
                                        getNoteKey(participant),
                                        Integer.toString(earlierTradesByNote.size() - 1)),
                                _ -> sendSlotRead(
                                        session, participant, () -> endOperation(session, trade.listTraders())));
                    });
        });
    }

    /** The reply must be a state that the slot has had: its wallet has each trade that precedes its note. */
    private void sendSlotRead(TradeSession session, Player trader, Runnable callback) {
        if (isStopped) {
            callback.run();
            return;
        }
        List<String> command =
                Commands.createTransaction(List.of(createWalletRead(trader), List.of("GET", getNoteKey(trader))));
        session.sendCommand(chooseRouter(), trader, "", command, reply -> {
            Commands.countReply(context, "slotRead", reply);
            if (discardIfRefused(reply)) {
                return;
            } else if (reply.isError()) {
                Commands.checkError(reply);
            } else {
                Map<String, String> wallet = reply.getElement(1).getElement(0).getFields();
                Reply note = reply.getElement(1).getElement(1);
                session.seenTrades.or(ledger.checkView(Map.of(trader, wallet), session.seenTrades));
                if (!note.isNull()) {
                    ledger.checkIncluded(
                            trader,
                            wallet.keySet(),
                            earlierTradesByNote.get(Integer.parseInt(note.getText())),
                            "StateOfSlot");
                }
            }
            callback.run();
        });
    }

    private static String getNoteKey(Player trader) {
        return trader.hashTag + ":note";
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
            Commands.countReply(context, readTraders.size() > 1 ? "tradeView" : "tradeRead", reply);
            if (discardIfRefused(reply)) {
                return;
            } else if (reply.isError()) {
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
                if (!isPlain) {
                    wallets.forEach(
                            (trader, wallet) -> ledger.checkOwnTrades(trader, wallet.keySet(), session.ownTrades));
                }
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

    private static List<String> createWalletRead(Player trader) {
        return List.of("HGETALL", Trade.getWalletKey(trader));
    }

    private RouterHost chooseRouter() {
        return random.chooseElement(cluster.getRouters());
    }
}
