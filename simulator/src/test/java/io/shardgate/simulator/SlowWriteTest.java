package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.protocol.Slots;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.cluster.StorageLimits;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.SimulatedProcess;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowWriteTest {
    /** The first execution only finds that the write reads too much for its size class. If the write expired then, so would each of its retries. */
    @Test
    void writeWhoseFirstExecutionOutlastsItsTimeoutStillCompletes() {
        Scenario scenario = new Scenario(1, 1);
        scenario.runCommand("SET", "save", "x".repeat(6 << 20));
        scenario.runForMillis(1_000);
        Fault stall = scenario.getPrimary(0).getProcess().stallLane(WorkerLane.READ);
        assertThat(scenario.runCall("save-1", "SET", "save", "new", "GET").getText())
                .startsWith("TIMEOUT");

        stall.endFault();
        scenario.runForMillis(3_000);

        assertThat(scenario.runCommand("GET", "save").getText().equals("new")).isTrue();
        scenario.checkRecovery();
    }

    @Test
    void largeHsetThatExecutesForLongerThanTheRequestTimeoutGetsItsReply() {
        Scenario scenario = new Scenario(1, 1);
        String fields = IntStream.range(0, 10_000)
                .mapToObj(index -> " item:" + index + " 1")
                .collect(Collectors.joining());
        Fault stall = scenario.getPrimary(0).getProcess().stallLane(WorkerLane.WRITE);
        List<Reply> replies = scenario.startPipeline("HSET items" + fields);
        scenario.runForMillis(10_000);
        assertThat(replies).isEmpty();

        stall.endFault();

        assertThat(scenario.awaitFirst(replies)).hasToString("10000");
    }

    /** Beside small writes, slow commits at first limit the chunks to 100 a second. This value has 160. */
    @Test
    void pacingOfChunksCausesNoTimeout() {
        Scenario scenario = new Scenario(1, 1);
        scenario.network.delayLinks(
                (sender, receiver) -> sender instanceof StorageHost && receiver instanceof StorageHost,
                15 * Durations.MILLISECOND);
        scenario.submitDeposit();

        assertThat(scenario.runCommand("SET", "save", "x".repeat(5 << 20)).getText())
                .isEqualTo("OK");
    }

    /** A plain command is sent again after a timeout, but {@code CALL} reports it. This value has 256 chunks. */
    @Test
    void pacingOfChunksCausesNoTimeoutOfACall() {
        Scenario scenario = new Scenario(1, 1);
        scenario.network.delayLinks(
                (sender, receiver) -> sender instanceof StorageHost && receiver instanceof StorageHost,
                15 * Durations.MILLISECOND);
        scenario.submitDeposit();

        assertThat(scenario.runCall("save-1", "SET", "save", "x".repeat(8 << 20))
                        .getText())
                .isEqualTo("OK");
    }

    /** A process that has just started runs cold code, and waits for a core. This value has 160 chunks. */
    @Test
    void slowIterationsOfThePrimaryCauseNoTimeout() {
        Scenario scenario = new Scenario(1, 1);
        scenario.submitDeposit();
        StorageHost primary = scenario.getPrimary(0);
        List<Reply> replies = new ArrayList<>();

        RouterConnection.sendSingleCommand(scenario.router, List.of("SET", "save", "x".repeat(5 << 20)), replies::add);
        while (replies.isEmpty()) {
            primary.setPaused(true);
            scenario.runForMillis(12);
            primary.setPaused(false);
            scenario.context.scheduler().runFor(500 * Durations.MICROSECOND);
        }

        assertThat(replies.getFirst().getText()).isEqualTo("OK");
        scenario.checkRecovery();
    }

    /** This value has 2,048 chunks, which take a millisecond each. */
    @Test
    void retryGetsTheReplyOfAWriteWhoseChunksOutlastItsTimeout() {
        StorageLimits limits = new StorageLimits(3_600_000, 1 << 24, 1 << 20, 32 << 10, 1 << 24, 1 << 26);
        ClusterSettings settings = ClusterSettings.createDefault(1, 2, 1);
        Scenario scenario = new Scenario(1, settings.withBehavior(settings.timing(), settings.disk(), limits));
        String value = "x".repeat(2 << 20);

        List<Reply> replies = new ArrayList<>();
        while (replies.size() < 6 && replies.stream().allMatch(Reply::isError)) {
            scenario.submitDeposit();
            replies.add(scenario.runCall("save-1", "SET", "save", value));
        }

        assertThat(replies.getFirst().isError()).isTrue();
        assertThat(replies.getLast().isError()).as("replies=%s", replies).isFalse();
        assertThat(scenario.runCommand("GET", "save").getText()).hasSameSizeAs(value);
        scenario.checkRecovery();
    }

    @Test
    void primaryWhoseStoreAppliesNothingIsReplaced() {
        Scenario scenario = new Scenario(1, 1);
        scenario.getPrimary(0).injectLag(600 * Durations.SECOND, 0, 0);
        String value = "x".repeat(20_000);
        for (int index = 0; index < 2_000; index++) {
            if (scenario.runCommand("SET", "save:" + index, value).isError()) {
                break;
            }
        }

        for (int index = 0; index < 300; index++) {
            RouterConnection.sendSingleCommand(scenario.router, List.of("SET", "later:" + index, value), _ -> {});
            scenario.runForMillis(100);
        }

        assertThat(scenario.runCommand("SET", "save", value).getText())
                .as("a write 30 s after the primary's tail filled")
                .isEqualTo("OK");
    }

    /** The two hash tags share a slot, and the transaction locks only the first. A stalled worker makes its execution long. */
    @Test
    void repeatedExecutionOfALongWriteBlocksNoOtherPlayer() {
        Scenario scenario = new Scenario(1, 1);
        String counterKey = findKeyInSlotOf("save");
        scenario.runCommand("INCR", counterKey);
        scenario.runCommand("INCR", "other");
        List<String> transaction = new ArrayList<>(List.of("TXN", "4002", "HSET", "save"));
        IntStream.range(0, 2_000).forEach(index -> transaction.addAll(List.of("field:" + index, "value")));
        transaction.addAll(List.of("2", "INCR", counterKey));
        SimulatedProcess process = scenario.getPrimary(0).getProcess();
        Fault firstStall = process.stallLane(WorkerLane.WRITE);
        RouterConnection.sendSingleCommand(scenario.router, transaction, _ -> {});
        scenario.runForMillis(100);
        assertThat(scenario.runCommand("INCR", counterKey).getText()).isEqualTo("2");

        firstStall.endFault();
        scenario.runUntil(
                () -> scenario.context.coverage().getCounts().getOrDefault("shardgate_exclusive_writes_total", 0L) > 0);
        process.stallLane(WorkerLane.WRITE);

        assertThat(scenario.runCommand("INCR", "other").getText())
                .as("another player's write")
                .isEqualTo("2");
    }

    static String findKeyInSlotOf(String otherKey) {
        int slot = Slots.computeSlot(otherKey.getBytes(StandardCharsets.UTF_8));
        return IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> "counter:" + index)
                .filter(key -> Slots.computeSlot(key.getBytes(StandardCharsets.UTF_8)) == slot)
                .findFirst()
                .orElseThrow();
    }
}
