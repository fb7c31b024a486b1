package io.shardgate.simulator.workload;

import io.shardgate.protocol.CallSequences;
import io.shardgate.protocol.SessionToken;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.SimulationContext;
import io.shardgate.simulator.workload.Player.Outcome;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/** Builds the commands that sessions and plain clients share, and checks their replies. */
final class Commands {
    private Commands() {}

    static List<String> createTransaction(List<List<String>> steps) {
        List<String> command = new ArrayList<>(List.of("TXN"));
        for (List<String> step : steps) {
            command.add(Integer.toString(step.size()));
            command.addAll(step);
        }
        return command;
    }

    /** Returns a read of the profile, or an atomic read of all the player's keys. */
    static List<String> createRead(Player player, boolean readsAllKeys) {
        List<String> profileRead = List.of("HGETALL", player.profileKey);
        return readsAllKeys
                ? createTransaction(List.of(
                        profileRead,
                        List.of("HGETALL", player.inventoryKey),
                        List.of("HGETALL", player.bagKey),
                        List.of("GET", player.savedGameKey)))
                : profileRead;
    }

    /** Checks the reply to {@link #createRead}, and returns the writes that it reflects. */
    static BitSet checkRead(Player player, boolean readsAllKeys, Reply reply, BitSet requiredWrites, String invariant) {
        if (!readsAllKeys) {
            return player.checkProfile(reply.getFields(), requiredWrites, invariant);
        }
        Reply steps = reply.getElement(1);
        Map<String, String> profile = steps.getElement(0).getFields();
        BitSet state = player.checkProfile(profile, requiredWrites, invariant);
        player.checkOtherKeys(state, profile, steps.getElement(1), steps.getElement(2), steps.getElement(3));
        return state;
    }

    /** Returns the outcome that the reply to the TXN of {@code write} states. */
    static Outcome checkTransaction(Write write, Reply reply) {
        if (reply.getElement(0).getText().equals("0")) {
            return Outcome.FAILED_GUARD;
        }
        write.player.checkAppliedOnce(
                write, reply.getElement(1).getElements().getLast().getText());
        return Outcome.APPLIED;
    }

    /** Returns the token of a client that has sent {@code entries}, and got the {@code newSequence} of a {@code CALL} from {@code shardId}. */
    static String applyCallSequence(SessionToken entries, int shardId, long newSequence) {
        SessionToken raised = entries.raiseEntry(shardId, CallSequences.decodeSequence(newSequence));
        return (CallSequences.dropsOtherEntries(newSequence) ? raised.foldOtherEntries(shardId) : raised).toString();
    }

    static void countReply(SimulationContext context, String name, Reply reply) {
        context.coverage()
                .countEvent("client." + name
                        + (reply.isError() ? "." + reply.getText().split(" ", 2)[0] : ""));
    }

    /** Returns the outcome that an error states. Only a fault's errors are allowed. */
    static Outcome checkError(Reply reply) {
        if (reply.hasErrorPrefix("TRYAGAIN")
                || reply.hasErrorPrefix("NOSPACE")
                || reply.hasErrorPrefix("CLUSTERDOWN")) {
            return Outcome.NOT_APPLIED;
        } else if (reply.hasErrorPrefix("TIMEOUT") || reply.equals(Reply.DISCONNECTED)) {
            return Outcome.UNKNOWN;
        }
        throw new InvariantViolation("OnlyRetryableErrors", "a client got " + reply);
    }
}
