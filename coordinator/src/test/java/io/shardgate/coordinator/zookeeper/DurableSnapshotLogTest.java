package io.shardgate.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.txn.ErrorTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableSnapshotLogTest {
    @Test
    void savesSnapshotOnInterruptedThread(@TempDir Path directory) throws IOException {
        DurableSnapshotLog files = new DurableSnapshotLog(directory, DurableProgress.EMPTY);
        File snapshotFile;
        boolean isStillInterrupted;
        Thread.currentThread().interrupt();
        try {
            snapshotFile = files.save(new DataTree(), new ConcurrentHashMap<>(), false);
        } finally {
            isStillInterrupted = Thread.interrupted();
        }

        assertThat(isStillInterrupted).isTrue();
        assertThat(files.findNValidSnapshots(1)).containsExactly(snapshotFile);
        files.close();
    }

    @Test
    void savesAfterTruncationAndRefusesAfterCloseWithoutIoException(@TempDir Path directory) throws IOException {
        DurableSnapshotLog files = new DurableSnapshotLog(directory, DurableProgress.EMPTY);
        for (long zxid = 1; zxid <= 2; zxid++) {
            files.append(
                    new Request(1, 0, OpCode.error, new TxnHeader(1, 0, zxid, 0, OpCode.error), new ErrorTxn(0), zxid));
        }
        files.commit();
        assertThat(files.truncateLog(1)).isTrue();
        assertThat(files.save(new DataTree(), new ConcurrentHashMap<>(), false)).isNotEmpty();

        files.close();

        assertThatIllegalStateException()
                .isThrownBy(() -> files.save(new DataTree(), new ConcurrentHashMap<>(), false));
    }
}
