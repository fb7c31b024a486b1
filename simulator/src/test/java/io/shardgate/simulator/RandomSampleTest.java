package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.runtime.Fault;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each {@code HRANDFIELD} gets a sample of its own, although nodes reuse the results of slow reads. */
class RandomSampleTest {
    /** The scan makes it run on a worker. */
    private static final String DRAW = "TXN 3 HRANDFIELD {t}raffle -30 4 SCAN 0 MATCH {t}*";

    private final Scenario scenario = new Scenario(1, 1);

    @BeforeEach
    void addFields() {
        scenario.runCommand("HSET {t}raffle a 1 b 1 c 1 d 1 e 1 f 1 g 1 h 1".split(" ", -1));
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 700, 2_000, 9_000})
    void concurrentAndLaterDrawsDifferFromASlowOne(int stallMillis) {
        List<Fault> stalls = stallWorkers();
        List<Reply> replies =
                scenario.startPipeline(Collections.nCopies(4, DRAW).toArray(String[]::new));
        scenario.runForMillis(stallMillis);
        stalls.forEach(Fault::endFault);
        scenario.runForMillis(3_000);

        List<Reply> draws = new ArrayList<>(replies);
        IntStream.range(0, 6).forEach(_ -> draws.add(scenario.runCommand(DRAW.split(" ", -1))));

        assertThat(draws).hasSize(10).noneMatch(Reply::isError);
        assertThat(draws)
                .map(reply -> reply.getElement(1).getElement(0).toString())
                .doesNotHaveDuplicates();
    }

    @Test
    void resendsOfConcurrentDrawsWaitForTheirOwnOriginals() {
        int drawCount = 4;
        String counterName = "shardgate_worker_reads_total";
        long initialCount = scenario.context.coverage().getCount(counterName);
        int memberCount = stallWorkers().size();

        IntStream.range(0, drawCount).forEach(_ -> scenario.startPipeline(DRAW));
        scenario.runForMillis(15_000);

        assertThat(scenario.context.coverage().getCount(counterName) - initialCount)
                .isEqualTo((long) drawCount * memberCount);
    }

    @Test
    void onlyTheRetryGetsADrawThatOutlastsEachTimeout() {
        assertThat(runWithStalledWorkers("77", "ENTRIES").getText()).startsWith("TRYAGAIN");

        Reply retry = runWithStalledWorkers("77", "ENTRIES");

        assertThat(retry.isError()).isFalse();
        assertThat(runWithStalledWorkers("78", "ENTRIES").getText()).startsWith("TRYAGAIN");
    }

    /** A library of 0.3.0 sends no read ID. */
    @Test
    void oneRetryWithoutAReadIdGetsADrawThatOutlastsEachTimeout() {
        assertThat(runWithStalledWorkers("", "POOLS").getText()).startsWith("TRYAGAIN");

        assertThat(runWithStalledWorkers("", "POOLS").isError()).isFalse();
        assertThat(runWithStalledWorkers("", "POOLS").getText()).startsWith("TRYAGAIN");
    }

    @Test
    void drawDoesNotGetTheSampleOfAFailedOneFromBeforeAWrite() {
        runWithStalledWorkers("", "POOLS");
        scenario.runCommand("HDEL {t}raffle a b c d e f g".split(" ", -1));

        Reply reply = scenario.runCall(List.of("MULTIPLEX", "POOLS"), "", DRAW.split(" ", -1));

        assertThat(reply.getElement(1).getElement(0))
                .hasToString(Collections.nCopies(30, "h").toString());
    }

    private Reply runWithStalledWorkers(String readId, String option) {
        List<Fault> stalls = stallWorkers();
        Reply reply = scenario.runCall(List.of("MULTIPLEX", option), readId, DRAW.split(" ", -1));
        stalls.forEach(Fault::endFault);
        scenario.runForMillis(1_000);
        return reply;
    }

    private List<Fault> stallWorkers() {
        return scenario.cluster.getGroupHosts(0).stream()
                .map(host -> host.getProcess().stallLane(WorkerLane.READ))
                .toList();
    }
}
