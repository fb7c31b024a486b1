package io.shardgate.bench.verify;

import java.util.List;
import java.util.Map;

/**
 * The result of verifying a history.
 *
 * @param isValid there is no violation, and every player was read at the end
 * @param isPartial some operations are missing, so surplus writes were not looked for
 * @param liveReadCount players that were read again from a live cluster
 * @param unknownPurchaseCount purchases whose outcome no attempt learned
 * @param unreadPlayerCount players without a successful final read
 * @param examples a few violations of each kind
 */
public record Verdict(
        boolean isValid,
        boolean isPartial,
        int generatorCount,
        long operationCount,
        long liveReadCount,
        long acknowledgedPurchaseCount,
        long unknownPurchaseCount,
        long resendCount,
        long unreadPlayerCount,
        long violationCount,
        Map<ViolationKind, Long> violationCounts,
        List<String> examples) {

    public String formatText() {
        StringBuilder text = new StringBuilder(String.format(
                "Checked %,d operations of %d generator(s): %,d acknowledged purchases, %,d unknown, %,d resends%n",
                operationCount, generatorCount, acknowledgedPurchaseCount, unknownPurchaseCount, resendCount));
        if (liveReadCount > 0) {
            text.append(String.format("Read %,d players again from the cluster%n", liveReadCount));
        }
        if (isPartial) {
            text.append("The history is partial: surplus writes and missing final reads were not checked\n");
        }
        violationCounts.forEach(
                (kind, count) -> text.append(String.format("%s (%s): %,d%n", kind, kind.getPromises(), count)));
        examples.forEach(example -> text.append("  ").append(example).append('\n'));
        if (violationCount > 0) {
            return text + String.format("Verdict: FAILED, %,d violation(s)%n", violationCount);
        }
        return text
                + (isValid
                        ? "Verdict: OK, no violation of P1 to P5\n"
                        : String.format("Verdict: INCOMPLETE, no final read of %,d player(s)%n", unreadPlayerCount));
    }
}
