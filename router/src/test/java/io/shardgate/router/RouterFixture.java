package io.shardgate.router;

import static io.shardgate.router.RouterFixture.COORDINATORS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage;
import io.shardgate.core.message.DataMessage.DataRefusal;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.message.DataMessage.RouteReply;
import io.shardgate.core.message.DataMessage.RoutingHints;
import io.shardgate.core.message.MapMessage.MapUpdate;
import io.shardgate.core.message.MapMessage.OutageNotice;
import io.shardgate.core.message.Message;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.PoolCatalog;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.CommandTable;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.router.diagnosis.Diagnostics;
import io.shardgate.router.dispatch.CallResult;
import io.shardgate.router.dispatch.RequestTable;
import io.shardgate.router.dispatch.RouterSettings;
import io.shardgate.router.dispatch.ShardRequest;
import io.shardgate.testing.FakeEnvironment;
import io.shardgate.testing.FakeEnvironment.SentMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A router with two shards. Shard 0, with the keys "b" and "c", is on group 0 (a0, a1, a2). Shard 1, with the key "a",
 * is on group 1 (b0, b1, b2). Each list is primary, semi-synchronous follower, asynchronous follower.
 */
public final class RouterFixture {
    public static final long CLUSTER_ID = 77;
    public static final List<String> COORDINATORS = List.of("c0", "c1", "c2");
    public static final RoutingHints HINTS = new RoutingHints(1, 0, 0, false, 0, -1);
    public static final MapUpdate INITIAL_MAP = new MapUpdate(
            CLUSTER_ID,
            2,
            5,
            0,
            10,
            List.of(new ShardRoute(0, 1, 0), new ShardRoute(1, 1, 1)),
            List.of(createRoute(0, 1, "a0", "a1", "a2"), createRoute(1, 1, "b0", "b1", "b2")),
            List.of(),
            PoolCatalog.EMPTY);

    public final FakeEnvironment environment = new FakeEnvironment(1);
    public final Router router;
    public final List<CallResult> results = new ArrayList<>();

    /** The client that {@link #submitCommand} acts for. */
    public int clientHash;

    public RouterFixture() {
        this(RouterSettings.createDefault(COORDINATORS).allowPlainIncrements());
    }

    public RouterFixture(RouterSettings settings) {
        this(settings, INITIAL_MAP, new SequenceFloors());
    }

    private RouterFixture(RouterSettings settings, MapUpdate map, SequenceFloors floors) {
        router = new Router(environment, settings, floors, new Diagnostics());
        router.handleStart();
        deliverMessage("c0", map);
    }

    /** Returns a fixture for another event loop of the same process. */
    public RouterFixture createSibling() {
        return new RouterFixture(router.getSettings(), INITIAL_MAP, router.getSequenceFloors());
    }

    /** Returns a fixture whose shards are all on group 0. */
    public static RouterFixture createWithShardCount(int shardCount) {
        return createWithShardCount(shardCount, CLUSTER_ID, RouterSettings.createDefault(COORDINATORS));
    }

    public static RouterFixture createWithShardCount(int shardCount, long clusterId, RouterSettings settings) {
        List<ShardRoute> shards = IntStream.range(0, shardCount)
                .mapToObj(shardId -> new ShardRoute(shardId, 1, 0))
                .toList();
        return new RouterFixture(
                settings,
                new MapUpdate(
                        clusterId, shardCount, 5, 0, 10, shards, INITIAL_MAP.groups(), List.of(), PoolCatalog.EMPTY),
                new SequenceFloors());
    }

    public static GroupRoute createRoute(int groupId, long term, String primary, String sync, String async) {
        return new GroupRoute(
                groupId, term, 0, new Member(primary, primary), new Member(sync, sync), new Member(async, async), 0);
    }

    public static byte[][] splitArguments(String command) {
        return Arrays.stream(command.split(" ", -1))
                .map(argument -> argument.getBytes(ISO_8859_1))
                .toArray(byte[][]::new);
    }

    public static String formatCommand(SentMessage<DataRequest> sent) {
        return Arrays.stream(sent.message().arguments())
                .map(argument -> new String(argument, ISO_8859_1))
                .collect(Collectors.joining(" "));
    }

    public void submitCommand(String command) {
        submitCommand(command, -1, null);
    }

    /** Adds the result to {@link #results}. */
    public void submitCommand(String command, long tokenSequence, String requestId) {
        DataCommand parsed = CommandTable.parseCommand(splitArguments(command));
        router.submitRequest(
                new ShardRequest(
                        Slots.getShardId(parsed.slot(), 2),
                        parsed,
                        tokenSequence,
                        DataMessage.NO_SEQUENCE,
                        false,
                        requestId == null ? null : requestId.getBytes(ISO_8859_1),
                        router.computeDeadlineNanos(),
                        false,
                        null,
                        clientHash,
                        router.computeDeadlineNanos()),
                results::add);
    }

    public List<CallResult.Status> listStatuses() {
        return results.stream().map(CallResult::status).toList();
    }

    /** Removes and returns the requests that were sent for clients; probes are dropped. */
    public List<SentMessage<DataRequest>> takeRequests() {
        return environment.takeMessages(DataRequest.class).stream()
                .filter(sent -> sent.message().callId() != RequestTable.NO_CALL_ID)
                .toList();
    }

    public SentMessage<DataRequest> takeOnlyRequest() {
        List<SentMessage<DataRequest>> requests = takeRequests();
        assertThat(requests).hasSize(1);
        return requests.getFirst();
    }

    public void deliverMessage(String address, Message message) {
        router.handleMessage(environment.getPeer(address, address), message);
        environment.runDeferredTasks();
    }

    public void disconnectPeer(String address) {
        router.handleDisconnect(environment.getPeer(address, address));
        environment.runDeferredTasks();
    }

    public void sendReply(SentMessage<DataRequest> request, String reply, long sequence) {
        sendReply(request, reply, sequence, false, HINTS);
    }

    public void sendReply(
            SentMessage<DataRequest> request, String reply, long sequence, boolean isDuplicate, RoutingHints hints) {
        long callId = request.message().callId();
        deliverMessage(
                request.address(), new DataReply(callId, reply.getBytes(ISO_8859_1), sequence, isDuplicate, hints));
    }

    public void sendRefusal(SentMessage<DataRequest> request, RefusalReason reason) {
        sendRefusal(request, reason, null, null);
    }

    public void sendRefusal(
            SentMessage<DataRequest> request, RefusalReason reason, ShardRoute shard, GroupRoute group) {
        deliverMessage(request.address(), new DataRefusal(request.message().callId(), reason, shard, group, HINTS));
    }

    /** Advances the time while a follower of shard 0 answers the router's probes for an outage. Returns the other requests. */
    public List<SentMessage<DataRequest>> answerProbesForMillis(long durationMillis) {
        List<SentMessage<DataRequest>> otherRequests = new ArrayList<>();
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 10) {
            deliverMessage("a1", new RouteReply(CLUSTER_ID, INITIAL_MAP.groups().getFirst()));
            environment.advanceMillis(10);
            for (SentMessage<DataRequest> request : takeRequests()) {
                if (formatCommand(request).equals("TYPE probe")) {
                    sendReply(request, "+none\r\n", 1);
                } else {
                    otherRequests.add(request);
                }
            }
        }
        return otherRequests;
    }

    /** Advances the time while the coordinator reports that shard 0 is down. */
    public void reportOutageForMillis(long durationMillis) {
        for (long remainingMillis = durationMillis;
                remainingMillis > 0;
                remainingMillis -= OutageNotice.INTERVAL_MILLIS) {
            deliverMessage("c0", new OutageNotice(CLUSTER_ID, List.of(0)));
            environment.advanceMillis(Math.min(remainingMillis, OutageNotice.INTERVAL_MILLIS));
        }
    }
}
