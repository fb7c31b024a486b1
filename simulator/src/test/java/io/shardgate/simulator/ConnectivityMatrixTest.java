package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.RelayMessage.RelayRequest;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.RouterHost;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each of the zones a, b and c has a coordinator, a member and two routers, and the elected coordinator is in zone a. After any one cut link or
 * blocked port, every router takes writes, also after restarts, and neither the election nor the term keeps changing.
 */
@Tag("slow")
class ConnectivityMatrixTest {
    private static final List<String> ZONES = List.of("a", "b", "c");
    private static final int RECOVERY_SECONDS = 12;

    enum Kind {
        CUT_LINK,
        BLOCKED_INBOUND,
        BLOCKED_OUTBOUND
    }

    private final Scenario scenario = new Scenario(1, ClusterSettings.createDefault(1, 6, 1));
    private final Map<String, List<? extends Host>> hostsByName = new HashMap<>();

    static Stream<Arguments> listCases() {
        List<String> zones = listNames("zone");
        List<String> parts = listNames("coordinator", "member", "routers");
        List<Arguments> cases = new ArrayList<>();
        for (String primaryZone : List.of("a", "b")) {
            for (List<String> names : List.of(zones, parts)) {
                for (String first : names) {
                    cases.add(Arguments.of(Kind.BLOCKED_OUTBOUND, first, "others", primaryZone));
                    if (!first.startsWith("routers")) {
                        cases.add(Arguments.of(Kind.BLOCKED_INBOUND, first, "others", primaryZone));
                        names.subList(names.indexOf(first) + 1, names.size())
                                .forEach(second -> cases.add(Arguments.of(Kind.CUT_LINK, first, second, primaryZone)));
                    }
                }
            }
        }
        return cases.stream();
    }

    @ParameterizedTest(name = "{0} {1} {2}, primary in zone {3}")
    @MethodSource("listCases")
    void routersTakeWrites(Kind kind, String firstName, String secondName, String primaryZone) {
        assignZones(primaryZone);
        List<? extends Host> first = hostsByName.get(firstName);
        // A router that can open no connection serves nobody.
        List<RouterHost> routers = scenario.cluster.getRouters().stream()
                .filter(router -> kind != Kind.BLOCKED_OUTBOUND || !first.contains(router))
                .toList();
        Fault fault = injectFault(kind, first, hostsByName.get(secondName));
        assertRecovery(routers, "the fault");

        routers.forEach(ConnectivityMatrixTest::restartProcess);
        assertRecovery(routers, "a restart of the routers");

        restartProcess(scenario.getPrimary(0));
        assertRecovery(routers, "a restart of the primary");

        List<Object> leadership = describeLeadership();
        assertThat(sendWrites(routers, 40)).as("later writes").containsOnly("OK");
        assertThat(describeLeadership()).as("the election and the term").isEqualTo(leadership);

        fault.endFault();
        scenario.runForMillis(10_000);
        List<Envelope> relayed = scenario.recordMessages(Scenario.hasType(RelayRequest.class));
        scenario.runForMillis(8_000);
        assertThat(relayed).as("relayed messages after the fault").isEmpty();
        scenario.checkRecovery();
    }

    private static List<String> listNames(String... prefixes) {
        return Stream.of(prefixes)
                .flatMap(prefix -> ZONES.stream().map(zone -> prefix + "-" + zone))
                .toList();
    }

    private static void restartProcess(Host host) {
        host.killProcess();
        host.startProcess();
    }

    private void assignZones(String primaryZone) {
        List<Host> coordinators = new ArrayList<>(scenario.cluster.getCoordinators());
        Collections.rotate(coordinators, -coordinators.indexOf(scenario.getElectedCoordinator()));
        List<StorageHost> members = scenario.cluster.getGroupHosts(0);
        for (int index = 0; index < ZONES.size(); index++) {
            String zone = ZONES.get(index);
            List<RouterHost> routers = scenario.cluster.getRouters().subList(2 * index, 2 * index + 2);
            hostsByName.put("coordinator-" + zone, List.of(coordinators.get(index)));
            hostsByName.put("member-" + zone, List.of(members.get(index)));
            hostsByName.put("routers-" + zone, routers);
            hostsByName.put(
                    "zone-" + zone,
                    List.of(coordinators.get(index), members.get(index), routers.get(0), routers.get(1)));
        }
        String primaryId = members.get(ZONES.indexOf(primaryZone)).getNodeId();
        scenario.cluster.runCommand(new AdminCommand.SwitchPrimary(0, primaryId), AdminResult.Done.class);
        scenario.submitDeposit();
        scenario.runForMillis(6_000);
    }

    private Fault injectFault(Kind kind, List<? extends Host> first, List<? extends Host> second) {
        return switch (kind) {
            case CUT_LINK ->
                scenario.network.cutLinks((sender, receiver) -> (first.contains(sender) && second.contains(receiver))
                        || (first.contains(receiver) && second.contains(sender)));
            case BLOCKED_INBOUND ->
                scenario.network.blockPorts((client, server) -> !first.contains(client) && first.contains(server));
            case BLOCKED_OUTBOUND ->
                scenario.network.blockPorts((client, server) -> first.contains(client) && !first.contains(server));
        };
    }

    private void assertRecovery(List<RouterHost> routers, String cause) {
        sendWrites(routers, RECOVERY_SECONDS);
        assertThat(sendWrites(routers, 1))
                .as("a write through each router %d s after %s", RECOVERY_SECONDS, cause)
                .hasSameSizeAs(routers)
                .containsOnly("OK");
    }

    /** Sends one write a second through each router, and returns the replies that have arrived by the end. */
    private List<String> sendWrites(List<RouterHost> routers, int durationSeconds) {
        List<String> replies = new ArrayList<>();
        for (int second = 0; second < durationSeconds; second++) {
            routers.forEach(router -> RouterConnection.sendSingleCommand(
                    router, List.of("SET", "load", "1"), reply -> replies.add(reply.toString())));
            scenario.runForMillis(1_000);
        }
        return List.copyOf(replies);
    }

    private List<Object> describeLeadership() {
        return List.of(
                scenario.cluster.getMetadata().getElectionCount(),
                scenario.getPrimary(0).getStatus().term());
    }
}
