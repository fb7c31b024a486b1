package io.shardgate.simulator;

import static io.shardgate.simulator.cluster.SimulatedCluster.LIVENESS_TIMEOUT_NANOS;
import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.core.admin.MoveStatus;
import io.shardgate.core.message.ControlMessage;
import io.shardgate.core.message.DataMessage;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.ReplicationMessage.Ack;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.MoveProgress.Phase;
import io.shardgate.protocol.SessionToken;
import io.shardgate.simulator.check.Checkers;
import io.shardgate.simulator.check.ConvergenceChecker;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.RouterHost;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.Network;
import io.shardgate.simulator.runtime.SimulationContext;
import io.shardgate.simulator.workload.Player;
import io.shardgate.simulator.workload.Players;
import io.shardgate.simulator.workload.Session;
import io.shardgate.simulator.workload.SessionWrite;
import io.shardgate.simulator.workload.Workload;
import io.shardgate.simulator.workload.Write;
import io.shardgate.storage.log.ControlEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A healthy cluster for a scripted test, with all checks of a random simulation. Set the system property
 * {@code simulator.trace} to true to print its trace.
 */
final class Scenario {
    final SimulationContext context;
    final SimulatedCluster cluster;
    final Network network;
    final Checkers checkers;
    final Players players;
    final Workload workload;
    final Session session;
    /** A player of shard 0, which starts in group 0. */
    final Player player;

    final RouterHost router;
    private int probeCount;

    Scenario(int groupCount, int shardCount) {
        this(1, ClusterSettings.createDefault(groupCount, 2, shardCount));
    }

    Scenario(long seed, ClusterSettings settings) {
        this(seed, settings, _ -> {});
    }

    /** {@code configuration} runs before any process starts. */
    Scenario(long seed, ClusterSettings settings, Consumer<SimulatedCluster> configuration) {
        context = new SimulationContext(seed, Boolean.getBoolean("simulator.trace") ? System.out::println : null);
        cluster = new SimulatedCluster(context, settings);
        network = cluster.getNetwork();
        checkers = Checkers.attachTo(cluster);
        players = new Players(cluster, 2);
        workload = new Workload(cluster, players);
        session = new Session(players);
        player = players.getShardPlayers(0).getFirst();
        router = cluster.getRouters().getFirst();
        configuration.accept(cluster);
        cluster.createCluster();
        cluster.waitUntilHealthy();
        runUntil(() ->
                cluster.getRouters().stream().allMatch(host -> host.getRouter().isReady()));
        runForMillis(100);
    }

    void runForMillis(long durationMillis) {
        context.scheduler().runFor(durationMillis * MILLISECOND);
    }

    void runUntil(BooleanSupplier condition) {
        assertThat(context.scheduler().runUntil(condition, LIVENESS_TIMEOUT_NANOS))
                .as("the condition holds within the liveness timeout")
                .isTrue();
    }

    /** Returns a list that collects the matching messages from now on. */
    List<Envelope> recordMessages(Predicate<Envelope> filter) {
        List<Envelope> envelopes = new ArrayList<>();
        network.addObserver(envelope -> {
            if (filter.test(envelope)) {
                envelopes.add(envelope);
            }
        });
        return envelopes;
    }

    Envelope runUntilSent(Predicate<Envelope> filter) {
        return awaitFirst(recordMessages(filter));
    }

    static Predicate<Envelope> hasType(Class<?> type) {
        return envelope -> envelope.hasContent(type);
    }

    static Predicate<Envelope> hasReceiver(Host host) {
        return envelope -> envelope.receiver().equals(host);
    }

    static Predicate<Envelope> hasSender(Host host) {
        return envelope -> envelope.sender().equals(host);
    }

    <T> T awaitFirst(List<T> results) {
        runUntil(() -> !results.isEmpty());
        return results.getFirst();
    }

    <T> T awaitResult(Consumer<Consumer<T>> operation) {
        List<T> results = new ArrayList<>();
        operation.accept(results::add);
        return awaitFirst(results);
    }

    SessionWrite createDeposit(Player depositor) {
        return players.createWrite(depositor, Write.Kind.DEPOSIT, 100, false);
    }

    /** Sends one attempt in a new session. The returned list receives the reply. */
    List<Reply> startWrite(SessionWrite write) {
        List<Reply> replies = new ArrayList<>();
        new Session(players).sendWrite(router, write, replies::add);
        return replies;
    }

    /** Retries {@code write} in {@link #session} until it succeeds. */
    void completeWrite(SessionWrite write) {
        retryUntilSuccess(callback -> session.sendWrite(router, write, callback));
    }

    void submitDeposit() {
        completeWrite(createDeposit(player));
    }

    /** Returns the gold in a fresh read of {@code reader}. */
    long readGold(Player reader) {
        Reply reply =
                retryUntilSuccess(callback -> new Session(players).sendRead(router, reader, false, true, callback));
        return Long.parseLong(reply.getFields().getOrDefault("gold", "0"));
    }

    Reply retryUntilSuccess(Consumer<Consumer<Reply>> operation) {
        List<Reply> replies = new ArrayList<>();
        cluster.waitUntilResolved(() -> {
            replies.add(awaitResult(operation));
            return Optional.of(replies.getLast()).filter(Reply::isError).map(Reply::toString);
        });
        return replies.getLast();
    }

    /** Returns the entry of {@link #session} for shard 0. */
    long getTokenSequence() {
        return SessionToken.parseToken(session.getToken().getBytes(UTF_8)).getSequence(0);
    }

    /** Sends a read of {@link #player} directly to {@code host}. The returned list receives the answer. */
    List<Message> probeRead(StorageHost host, long tokenSequence) {
        return probeRead(host, tokenSequence, DataMessage.NO_SEQUENCE);
    }

    List<Message> probeRead(StorageHost host, long tokenSequence, long floorSequence) {
        return sendProbe(host, 1, 1, tokenSequence, floorSequence, null, "HGETALL", player.getProfileKey());
    }

    List<Message> probeFreshRead(StorageHost host) {
        return probeRead(host, DataMessage.NO_SEQUENCE);
    }

    /** Sends a write that adds a field to a key beside those of {@link #player}. */
    List<Message> probeWrite(StorageHost host, long generation, long term) {
        String requestId = "probe-" + probeCount;
        String key = player.getProfileKey() + ":probe";
        long noSequence = DataMessage.NO_SEQUENCE;
        return sendProbe(host, generation, term, noSequence, noSequence, requestId, "HSET", key, requestId, "1");
    }

    private List<Message> sendProbe(
            StorageHost host,
            long generation,
            long term,
            long tokenSequence,
            long floorSequence,
            String requestId,
            String... command) {
        return sendProbe(
                host,
                new DataRequest(
                        1,
                        router.getRouter().getClusterId(),
                        0,
                        generation,
                        term,
                        tokenSequence,
                        false,
                        requestId == null ? null : requestId.getBytes(UTF_8),
                        Stream.of(command).map(text -> text.getBytes(UTF_8)).toArray(byte[][]::new),
                        floorSequence,
                        0,
                        false,
                        0,
                        0));
    }

    /** Sends {@code message} directly to {@code host}. The returned list receives the answers. */
    List<Message> sendProbe(StorageHost host, Message message) {
        ProbeHost probe = new ProbeHost(network, "probe-" + probeCount++);
        probe.sendMessage(host, message);
        return probe.answers;
    }

    /** Sends one command through {@link #router}. No check of a player sees it. */
    Reply runCommand(String... command) {
        return awaitResult(callback -> RouterConnection.sendSingleCommand(router, List.of(command), callback));
    }

    /** Like {@link #runCommand}, in a {@code CALL}, which the router answers within its request timeout. A read has an empty {@code requestId}. */
    Reply runCall(String requestId, String... command) {
        return runCall(List.of("MULTIPLEX", "POOLS"), requestId, command);
    }

    Reply runCall(List<String> handshake, String requestId, String... command) {
        RouterConnection connection = new RouterConnection(router);
        connection.sendCommand(handshake, _ -> {});
        List<String> call = Stream.concat(Stream.of("CALL", "1", "-1", "0", requestId), Stream.of(command))
                .toList();
        return this.<Reply>awaitResult(callback -> connection.sendCommand(call, callback))
                .getElement(2);
    }

    /** Sends a pipeline from a client without a timeout. The returned list receives the replies. */
    List<Reply> startPipeline(String... commands) {
        RouterConnection connection = new RouterConnection(router);
        connection.setReplyTimeoutNanos(Long.MAX_VALUE / 4);
        List<Reply> replies = new ArrayList<>();
        Stream.of(commands).forEach(command -> connection.sendCommand(List.of(command.split(" ", -1)), replies::add));
        return replies;
    }

    StorageHost getPrimary(int groupId) {
        cluster.waitUntilResolved(() -> cluster.findPrimary(groupId) == null
                ? Optional.of("groupId=" + groupId + " has no primary")
                : Optional.empty());
        return cluster.findPrimary(groupId);
    }

    StorageHost getSyncFollower(int groupId) {
        return (StorageHost) network.getHost(getRoute(groupId).syncFollower().address());
    }

    StorageHost getAsyncFollower(int groupId) {
        return (StorageHost) network.getHost(getRoute(groupId).asyncFollower().address());
    }

    GroupRoute getRoute(int groupId) {
        return getPrimary(groupId).getStatus().route();
    }

    /** Waits until a member other than {@code formerPrimary} serves in a later term. */
    StorageHost awaitFailover(StorageHost formerPrimary) {
        int groupId = formerPrimary.getGroupId();
        cluster.waitUntilResolved(() ->
                getPrimary(groupId).equals(formerPrimary) ? Optional.of("no failover happened") : Optional.empty());
        return getPrimary(groupId);
    }

    /** Starts a second process with the node ID of {@code formerHost}, which keeps running on its connections. */
    StorageHost startDuplicate(StorageHost formerHost, DiskImage image, boolean hasSameAddress) {
        StorageHost duplicate = cluster.addDuplicateHost(formerHost, image, hasSameAddress);
        duplicate.startProcess();
        return duplicate;
    }

    /** Restarts {@code host} at a new address, and {@code otherHost} at the former address of {@code host}. */
    void reuseAddress(StorageHost host, StorageHost otherHost) {
        String formerAddress = host.getAddress();
        host.changeAddress(network.allocateAddress());
        otherHost.changeAddress(formerAddress);
        otherHost.startProcess();
        runForMillis(1_000);
        host.startProcess();
    }

    /** Loses every message between {@code host} and the coordinators. */
    Fault cutFromCoordinators(Host host) {
        return network.dropMessages(
                hasType(ControlMessage.class).and(hasSender(host).or(hasReceiver(host))));
    }

    /** Asserts that the primary of group 0 commits no write, and that it and {@code follower} answer no fresh read. */
    void assertNotCounted(StorageHost primary, StorageHost follower) {
        List<Message> primaryReads = probeFreshRead(primary);
        List<Message> followerReads = probeFreshRead(follower);
        List<Message> writes = probeWrite(primary, 1, primary.getStatus().term());
        runForMillis(800);
        assertThat(writes).as("answers to a write").noneMatch(DataReply.class::isInstance);
        assertThat(primaryReads).as("the primary's answers to a fresh read").noneMatch(DataReply.class::isInstance);
        assertThat(followerReads).as("the follower's answers to a fresh read").noneMatch(DataReply.class::isInstance);
    }

    ClusterStatus.GroupStatus fetchGroup(int groupId) {
        return cluster.fetchStatus().groups().get(groupId);
    }

    Host getElectedCoordinator() {
        return cluster.getCoordinators().stream()
                .filter(host -> cluster.getMetadata().isLeader(host.getProcess()))
                .findFirst()
                .orElseThrow();
    }

    Host getStandbyCoordinator() {
        return cluster.getCoordinators().stream()
                .filter(host -> !host.equals(getElectedCoordinator()))
                .findFirst()
                .orElseThrow();
    }

    long startMove(int shardId, int targetGroupId) {
        return runMoveCommand(new AdminCommand.MoveShard(shardId, targetGroupId))
                .moveId();
    }

    /** Starts move 1, of shard 0 to group 1, and runs until its Handoff is appended. The fault keeps that uncommitted. */
    Fault appendUncommittedHandoff() {
        List<Envelope> handoffs = recordMessages(hasType(ControlEntry.Handoff.class));
        Fault commitDelay = network.holdMessages(
                hasType(Ack.class).and(hasReceiver(getPrimary(0))).and(_ -> !handoffs.isEmpty()));
        startMove(0, 1);
        awaitFirst(handoffs);
        return commitDelay;
    }

    static Predicate<Envelope> hasEntryAfter(long index) {
        return envelope -> envelope.message() instanceof Append append
                && append.firstIndex() + append.entries().size() - 1 > index;
    }

    MoveStatus awaitMove(long moveId) {
        cluster.waitUntilResolved(() -> Optional.of(runMoveCommand(new AdminCommand.AwaitMove(moveId)))
                .filter(move -> !move.hasEnded())
                .map(move -> "move has not ended: " + move));
        return runMoveCommand(new AdminCommand.GetMove(moveId));
    }

    void completeMove(int shardId, int targetGroupId) {
        assertThat(awaitMove(startMove(shardId, targetGroupId)).phase()).isEqualTo(Phase.COMPLETED);
    }

    MoveStatus runMoveCommand(AdminCommand command) {
        return cluster.runCommand(command, AdminResult.Move.class).move();
    }

    ClusterStatus.ShardStatus fetchShard(int shardId) {
        return cluster.fetchStatus().getShard(shardId);
    }

    void completeSplit(int shardId) {
        cluster.runCommand(new AdminCommand.SplitShard(shardId), AdminResult.Done.class);
    }

    /** Runs the recovery phase of a random simulation. */
    void checkRecovery() {
        workload.stopLoad();
        cluster.getHosts().forEach(Host::startProcess);
        cluster.waitUntilHealthy();
        workload.checkFinalState();
        ConvergenceChecker.waitUntilConverged(cluster);
    }
}
