package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.simulator.archive.SimulatedArchive;
import io.shardgate.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The archive returns to a state that has the last point, but lacks a later upload. The fixture restores each new point. */
class ArchiveRollbackTest {
    private final Scenario scenario = new Scenario(1, 1);
    private final SimulatedArchive store = scenario.cluster.getArchive();
    private final List<String> lostNames = new ArrayList<>();

    @Test
    void checkpointThatLosesAPartDuringItsUploadIsRepeated() {
        scenario.submitDeposit();
        undoNextPut("-part-");

        ArchiveFixture backup = new ArchiveFixture(scenario);

        assertThat(lostNames).hasSize(1);
        backup.checker.checkRemainingPoints();
    }

    @Test
    @ExpectedFailure("the archive lacks object=")
    void segmentThatIsLostBeforeItsPointIsRepeated() {
        ArchiveFixture backup = new ArchiveFixture(scenario);
        undoNextPut("/segments/");

        scenario.submitDeposit();
        backup.waitForRestorePoint();

        assertThat(lostNames).hasSize(1);
        backup.checker.checkRemainingPoints();
    }

    private void undoNextPut(String nameInfix) {
        store.addPutListener(name -> {
            if (lostNames.isEmpty() && name.contains(nameInfix)) {
                lostNames.add(name);
                store.getObjects().remove(name);
            }
        });
    }
}
