package io.shardgate.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.commands.CommandSequences.Step;
import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.RunningCommand;
import io.shardgate.transport.Ports;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.Tag;
import net.jqwik.api.Tuple;
import net.jqwik.api.lifecycle.AddLifecycleHook;
import net.jqwik.api.lifecycle.AfterContainer;
import net.jqwik.api.lifecycle.BeforeContainer;

/** Sends the same commands to two routers and to the {@code valkey-server} on the PATH, and expects the same replies. */
@AddLifecycleHook(ValkeyRequirement.class)
@Tag("quick")
class ValkeyDifferentialTest {
    private static RunningCommand valkey;
    private static int valkeyPort;
    private static List<Integer> routerPorts;
    private int sequenceCount;

    @BeforeContainer
    static void startServers() {
        ClusterFixture cluster = ClusterFixture.getSharedCluster();
        routerPorts = List.of(cluster.getRouterPort(0), cluster.getRouterPort(1));
        valkeyPort = Ports.reserveRange(1);
        valkey = new RunningCommand(
                List.of(
                        "valkey-server",
                        "--bind",
                        ClusterFixture.HOST,
                        "--port",
                        String.valueOf(valkeyPort),
                        "--save",
                        ""),
                Map.of());
        await().atMost(ClusterFixture.WAIT_TIMEOUT)
                .untilAsserted(() -> assertThat(valkey.readOutput()).contains("Ready to accept connections"));
    }

    @AfterContainer
    static void stopValkey() {
        if (valkey != null) {
            valkey.close();
        }
    }

    @Property(tries = 150, seed = "2")
    void repliesMatchInResp2(@ForAll("generateSequences") List<Step> steps) throws IOException {
        compareReplies(steps, 2, false);
    }

    @Property(tries = 150, seed = "1")
    void repliesMatchInResp3(@ForAll("generateSequences") List<Step> steps) throws IOException {
        compareReplies(steps, 3, false);
    }

    @Property(tries = 150, seed = "3")
    void repliesMatchInPipelines(@ForAll("generatePipelines") List<Step> steps) throws IOException {
        compareReplies(steps, 2, true);
    }

    @Property(tries = 200, seed = "4")
    void extendedRepliesMatch(
            @ForAll("generateExtendedSequences") List<Step> steps, @ForAll boolean isResp3, @ForAll boolean isPipelined)
            throws IOException {
        compareReplies(new UUID(1, sequenceCount++).toString(), steps, isResp3 ? 3 : 2, isPipelined);
    }

    @Provide
    Arbitrary<List<Step>> generateExtendedSequences() {
        return new CommandSequences(true).generateSequences(Arbitraries.frequency(Tuple.of(5, 0), Tuple.of(1, 1)));
    }

    @Provide
    Arbitrary<List<Step>> generatePipelines() {
        return new CommandSequences(false).generateSequences(Arbitraries.frequency(Tuple.of(20, 0), Tuple.of(1, 1)));
    }

    @Provide
    Arbitrary<List<Step>> generateSequences() {
        return new CommandSequences(false).generateSequences(Arbitraries.of(0, 1));
    }

    /** A pipeline ends before a step of the other connection, and after a scan, which may need further pages. */
    private void compareReplies(List<Step> steps, int protocolVersion, boolean isPipelined) throws IOException {
        // Not random: the key names decide whether a WATCH of an absent key fails needlessly, which Valkey's never
        // does.
        compareReplies(
                new UUID(isPipelined ? 0 : protocolVersion, sequenceCount++).toString(),
                steps,
                protocolVersion,
                isPipelined);
    }

    private void compareReplies(String namespace, List<Step> steps, int protocolVersion, boolean isPipelined)
            throws IOException {
        try (NormalizingClient firstRouter = new NormalizingClient(routerPorts.get(0), protocolVersion);
                NormalizingClient secondRouter = new NormalizingClient(routerPorts.get(1), protocolVersion);
                NormalizingClient firstValkey = new NormalizingClient(valkeyPort, protocolVersion);
                NormalizingClient secondValkey = new NormalizingClient(valkeyPort, protocolVersion)) {
            List<List<String>> commands = new ArrayList<>();
            for (int index = 0; index < steps.size(); index++) {
                Step step = steps.get(index);
                commands.add(step.arguments().stream()
                        .map(argument -> argument.replace(CommandSequences.NAMESPACE, namespace))
                        .toList());
                if (isPipelined
                        && index + 1 < steps.size()
                        && steps.get(index + 1).connectionIndex() == step.connectionIndex()
                        && !step.arguments().getFirst().endsWith("SCAN")) {
                    continue;
                }
                boolean isFirst = step.connectionIndex() == 0;
                assertThat((isFirst ? firstRouter : secondRouter).sendPipeline(commands))
                        .as("replies to %s", commands)
                        .isEqualTo((isFirst ? firstValkey : secondValkey).sendPipeline(commands));
                commands.clear();
            }
        }
    }
}
