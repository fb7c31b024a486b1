package io.shardgate.coordinator.recovery;

import io.shardgate.coordinator.recovery.HoldingsSurvey.Answer;
import io.shardgate.core.message.RecoveryMessage.Appointment;
import io.shardgate.core.message.RecoveryMessage.Holdings;
import io.shardgate.core.message.ReplicationMessage.TermStart;
import io.shardgate.core.topology.LogPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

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

    /** Returns, by incarnation, the appointments with which each uncertain member keeps the entries that the best log has too. */
    static Map<Long, List<Appointment>> deriveChains(List<Answer> members) {
        Answer best = members.stream().max(Answer.LOG_ORDER).orElse(null);
        if (best == null || best.holdings().termStarts().isEmpty() || !isBestLogCertain(best, members)) {
            return Map.of();
        }
        List<Appointment> chain = deriveChain(best.holdings());
        return members.stream()
                .map(Answer::holdings)
                .filter(holdings -> !holdings.isKeptLogCertain())
                .collect(Collectors.toMap(Holdings::incarnation, _ -> chain));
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

    /** The last appointment stands for the recovery's own term. */
    private static List<Appointment> deriveChain(Holdings holdings) {
        List<Appointment> chain = deriveAppointments(holdings.termStarts());
        chain.add(new Appointment(Long.MAX_VALUE, holdings.keptEnd(), false));
        return chain;
    }
}
