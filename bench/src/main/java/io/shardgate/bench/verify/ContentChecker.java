package io.shardgate.bench.verify;

import static java.util.Objects.requireNonNull;

import io.shardgate.bench.driver.ContentSummary;
import io.shardgate.bench.driver.Dataset;
import io.shardgate.bench.history.Operation;
import java.util.List;

/** Checks that the items and the saved game in each read of a whole player are those that its purchases wrote. */
record ContentChecker(Dataset dataset, int liveWriterIndex, Findings findings) {
    /** Checks the operations of one player. */
    void checkContents(List<Operation> operations, PlayerChecker player) {
        if (dataset.hasRealPlayers()) {
            new ItemChecker(player, liveWriterIndex, findings).checkItems(operations);
            return;
        }
        Operation previousRead = null;
        for (Operation read : operations) {
            if (read.content() != null) {
                checkSave(read, player.listPossiblePrices(read.purchaseCount()));
                if (previousRead != null) {
                    compareReads(previousRead, read);
                }
                previousRead = read;
            }
        }
    }

    private void checkSave(Operation read, List<Long> lastPrices) {
        long checksum = requireNonNull(read.content()).valueChecksum();
        boolean isExpected = dataset.getParameters().saveBytes() > 0 && read.purchaseCount() > 0;
        if (checksum == ContentSummary.NO_SAVE) {
            if (isExpected) {
                findings.addViolation(ViolationKind.LOST_WRITE, read, "the saved game is missing");
            }
        } else if (!isExpected) {
            findings.addViolation(ViolationKind.UNEXPLAINED_WRITE, read, "no purchase wrote its saved game");
        } else if (!lastPrices.isEmpty()
                && lastPrices.stream()
                        .noneMatch(price -> dataset.computeSaveChecksum(read.playerId(), price) == checksum)) {
            findings.addViolation(ViolationKind.PARTIAL_WRITE, read, "the saved game is not that of the last purchase");
        }
    }

    private void compareReads(Operation previousRead, Operation read) {
        ContentSummary previous = requireNonNull(previousRead.content());
        ContentSummary current = requireNonNull(read.content());
        if (current.itemResidue() != previous.itemResidue()) {
            findings.addViolation(
                    ViolationKind.PARTIAL_WRITE, read, "the inventory holds other items than were bought");
        } else if (read.purchaseCount() == previousRead.purchaseCount() && !current.equals(previous)) {
            findings.addViolation(
                    ViolationKind.DIVERGENT_STATE, read, "the saved game differs from " + previousRead.formatSummary());
        }
    }
}
