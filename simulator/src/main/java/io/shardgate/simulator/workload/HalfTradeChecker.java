package io.shardgate.simulator.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.TransactionCheck;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.topology.TransactionPart;
import io.shardgate.protocol.command.CommandTable;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.NetworkObserver;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks that {@code cluster check-trades} lists exactly the trades that forced recoveries have left on only some of their wallets. */
final class HalfTradeChecker implements NetworkObserver {
    private final SimulatedCluster cluster;
    private final TradeLedger ledger;
    private final Map<String, Trade> tradesByAttemptId = new HashMap<>();

    HalfTradeChecker(SimulatedCluster cluster, TradeLedger ledger) {
        this.cluster = cluster;
        this.ledger = ledger;
    }

    @Override
    public void handleSend(Envelope envelope) {
        if (envelope.message() instanceof DataRequest request
                && CommandTable.findType(request.arguments()[0]) == CommandType.TXNPREPARE) {
            List<String> arguments = Stream.of(request.arguments())
                    .map(bytes -> new String(bytes, US_ASCII))
                    .toList();
            int index = arguments.lastIndexOf("HINCRBY");
            if (index > 0 && arguments.get(index + 1).endsWith(Trade.WALLET_SUFFIX)) {
                Trade trade = ledger.trades.get(Integer.parseInt(arguments.get(index + 2)));
                tradesByAttemptId.put(arguments.get(2), trade);
            }
        }
    }

    /** Requires that no intent is left, so that {@code wallets} are final. */
    void checkList(Map<Player, Map<String, String>> wallets) {
        List<TransactionCheck> checks = new ArrayList<>();
        cluster.waitUntilResolved(() -> {
            checks.add(TransactionCheck.checkAllShards(
                    command -> cluster.runCommand(command, AdminResult.LostParts.class)));
            return checks.getLast().uncheckedShardIds().stream()
                    .findFirst()
                    .map(shardId -> "check-trades has not checked shardId=" + shardId);
        });
        Set<Trade> listedTrades = new HashSet<>();
        checks.getLast()
                .lostParts()
                .forEach(part -> listedTrades.add(tradesByAttemptId.get(new String(part.attemptId(), US_ASCII))));
        for (TransactionPart part : checks.getLast().uncertainParts()) {
            Trade trade = tradesByAttemptId.get(new String(part.attemptId(), US_ASCII));
            throw new InvariantViolation("HalfDoneTradesAreListed", "a part of " + trade + " is uncertain");
        }
        for (Trade trade : ledger.trades) {
            Set<String> counts = trade.listTraders().stream()
                    .map(trader ->
                            requireNonNull(wallets.get(trader)).getOrDefault(Integer.toString(trade.number), "0"))
                    .collect(Collectors.toSet());
            boolean isHalfDone = counts.size() > 1;
            if (isHalfDone) {
                cluster.getContext().recordEvent("recovery.halfDoneTrade", trade.number);
            }
            // Two executions can each lose another part, and leave equal counts.
            boolean mayHaveRunTwice =
                    ledger.mayHaveLostHome(trade) && Collections.frequency(tradesByAttemptId.values(), trade) > 1;
            boolean isListed = listedTrades.contains(trade);
            if (isHalfDone != isListed && !(isListed && mayHaveRunTwice)) {
                throw new InvariantViolation(
                        "HalfDoneTradesAreListed", "isListed=" + isListed + " with counts=" + counts + " of " + trade);
            }
        }
    }
}
