package io.shardgate.coordinator.recovery;

import io.shardgate.coordinator.recovery.HoldingsSurvey.Answer;
import io.shardgate.core.message.RecoveryMessage.Appointment;
import io.shardgate.core.message.RecoveryMessage.Holdings;
import io.shardgate.core.message.ReplicationMessage.TermStart;
import io.shardgate.core.topology.LogPosition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** What the logs of a group's members prove about each other when the coordinators lack the appointments. */
final class MemberLogs {
    private MemberLogs() {}

    /** One of two members with data has taken part in every commit, so their better log has missed no term that committed. */
    static boolean isBestLogCertain(Answer best, List<Answer> members) {
        return best.holdings().isKeptLogCertain()
                || members.stream()
                                .filter(answer -> !answer.node().getHeartbeat().isBlank())
                                .count()
                        >= 2;
    }

    /**
     * Returns, by incarnation, the appointments with which each uncertain member keeps the entries that the best log has too. Old
     * metadata may not list a member, so each of {@code formerMembers} whose log continues the best one keeps all of its entries.
     */
    static Map<Long, List<Appointment>> deriveChains(List<Answer> members, List<Answer> formerMembers) {
        Answer best = members.stream().max(Answer.LOG_ORDER).orElse(null);
        if (best == null || best.holdings().termStarts().isEmpty()) {
            return Map.of();
        }
        boolean isCertain = isBestLogCertain(best, members);
        Map<Long, List<Appointment>> chains = new HashMap<>();
        for (Answer member : members) {
            if (isCertain && !member.holdings().isKeptLogCertain()) {
                chains.put(member.holdings().incarnation(), deriveChain(best.holdings()));
            }
        }
        for (Answer former : formerMembers) {
            Holdings holdings = former.holdings();
            if (!holdings.isKeptLogCertain()
                    && continuesLog(holdings, best.holdings().logEnd())
                    && (isCertain || hasOnlyUniqueWrites(former))) {
                chains.put(holdings.incarnation(), deriveChain(holdings));
            }
        }
        return chains;
    }

    /** Returns the index up to which {@code commit} proves the kept log of {@code holdings} to have committed, or 0. */
    static long findProvenIndex(Holdings holdings, LogPosition commit) {
        return !holdings.termStarts().isEmpty()
                        && commit.term() == holdings.keptEnd().term()
                ? Math.min(commit.index(), holdings.keptEnd().index())
                : 0;
    }

    /** The log end of the first appointment is right only if {@code termStarts} begin with the log's first term. */
    static List<Appointment> deriveAppointments(List<TermStart> termStarts) {
        List<Appointment> appointments = new ArrayList<>();
        long previousTerm = 0;
        for (TermStart start : termStarts) {
            appointments.add(new Appointment(start.term(), new LogPosition(previousTerm, start.index() - 1), false));
            previousTerm = start.term();
        }
        return appointments;
    }

    private static boolean continuesLog(Holdings holdings, LogPosition end) {
        return holdings.keptEnd().index() > end.index()
                && holdings.termStarts().reversed().stream()
                        .filter(start -> start.index() <= end.index())
                        .limit(1)
                        .anyMatch(start -> start.term() == end.term());
    }

    /** Such a write may never have committed, but no token of another write has its sequence. */
    private static boolean hasOnlyUniqueWrites(Answer holder) {
        return holder.holdings().stores().stream()
                .filter(store -> store.sequence() > store.committedSequence())
                .allMatch(store -> Stream.ofNullable(holder.findView(store.shardId()))
                        .anyMatch(view -> view.uniqueSequence() >= store.sequence()));
    }

    /** The last appointment stands for the recovery's own term. */
    private static List<Appointment> deriveChain(Holdings holdings) {
        List<Appointment> chain = deriveAppointments(holdings.termStarts());
        chain.add(new Appointment(Long.MAX_VALUE, holdings.keptEnd(), false));
        return chain;
    }
}
