package io.shardgate.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.backup.format.RestorePoint.ArchivedCheckpoint;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.core.message.BackupMessage.ShardCut;
import io.shardgate.core.message.BackupMessage.UploadedRange;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardChainsTest {
    private static final ArchivedCheckpoint CHECKPOINT = new ArchivedCheckpoint(1, 100, 0);

    private final ShardChains chains = new ShardChains(List.of(new ShardChain(0, 5, 10, List.of(), CHECKPOINT, 0)));

    @Test
    void overlappingUploadsExtendTheChainInAnyOrderAndAcrossRounds() {
        chains.addRange(new UploadedRange(0, 12, 20, 1));
        assertThat(advanceChain(20, false).sequence()).isEqualTo(10);
        chains.addRange(new UploadedRange(0, 10, 15, 1));
        assertThat(advanceChain(20, true)).isEqualTo(new ShardChain(0, 5, 20, List.of(), CHECKPOINT, 2));
    }

    @Test
    void gapBeginsANewChainThatRefusesAnEarlierCheckpoint() {
        chains.addRange(new UploadedRange(0, 11, 20, 1));
        assertThat(advanceChain(20, true).checkpoint()).isNull();
        chains.addCheckpoint(0, 19, CHECKPOINT);
        assertThat(advanceChain(20, true).checkpoint()).isNull();
    }

    @Test
    void newChainGetsItsCheckpointOnlyAfterAPointHasShownTheGap() {
        advanceChain(20, true);
        chains.setPublished(false);
        chains.addCheckpoint(0, 20, CHECKPOINT);
        assertThat(advanceChain(20, true).checkpoint()).isNull();
        chains.setPublished(true);
        assertThat(advanceChain(20, true).checkpoint()).isEqualTo(CHECKPOINT);
    }

    @Test
    void restartSkipAtTheEndKeepsTheChain() {
        chains.addRange(new UploadedRange(0, 100, 102, 1));
        assertThat(advanceChain(102, true, SequenceRange.createRestartRange(10, 100))
                        .checkpoint())
                .isEqualTo(CHECKPOINT);
    }

    @Test
    void forcedRecoveryBeginsANewChain() {
        assertThat(advanceChain(100, true, new SequenceRange(9, 11, 99)).checkpoint())
                .isNull();
    }

    @Test
    void rollbackBeginsANewChain() {
        assertThat(advanceChain(3, true)).isEqualTo(new ShardChain(0, 3, 3, List.of(), null, 0));
    }

    private ShardChain advanceChain(long sequence, boolean isFinal, SequenceRange... lostRanges) {
        chains.advanceChain(new ShardCut(0, sequence, List.of(lostRanges), true), isFinal);
        return chains.findChain(0);
    }
}
