package io.shardgate.router.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.DataMessage.RouteReply;
import io.shardgate.core.message.DataMessage.RouteRequest;
import io.shardgate.core.message.MapMessage.MapUpdate;
import io.shardgate.core.message.Message;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.StateMachine;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.PoolCatalog;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.router.Router;
import io.shardgate.router.RouterFixture;
import io.shardgate.router.dispatch.RouterSettings;
import io.shardgate.transport.HostPort;
import io.shardgate.transport.NettyEnvironment;
import io.shardgate.transport.ProcessIdentity;
import io.shardgate.transport.Service;
import io.shardgate.transport.TransportSettings;
import io.shardgate.transport.metrics.MetricRegistry;
import io.shardgate.transport.security.SecuritySettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** A server with two event loops, whose coordinator accepts connections and never answers. */
final class ServerFixture implements AutoCloseable {
    private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");

    final RespServer server;
    final AtomicInteger answeredWriteCount = new AtomicInteger();
    volatile Duration replyDelay = Duration.ZERO;

    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final List<Socket> clients = new ArrayList<>();
    private final List<RouterLoop> loops = new ArrayList<>();
    private final List<NettyEnvironment> environments = new ArrayList<>();
    private final ServerSocket silentSocket = new ServerSocket(0, 50, LOOPBACK);
    private final String silentAddress = "127.0.0.1:" + silentSocket.getLocalPort();

    ServerFixture(RespServerSettings settings, String password, long requestTimeoutMillis) throws IOException {
        RouterSettings routerSettings =
                new RouterSettings(List.of(silentAddress), requestTimeoutMillis, password, false, false);
        for (int i = 0; i < 2; i++) {
            NettyEnvironment environment = createEnvironment("router-" + i, "router");
            loops.add(new RouterLoop(
                    environment, environment.startStateMachine(() -> new Router(environment, routerSettings))));
        }
        server = new RespServer(loops, new HostPort("127.0.0.1", 0), settings);
    }

    /** Gives the routers a map with one shard, whose members never answer. */
    void publishSilentGroup() {
        publishGroup(silentAddress);
    }

    /** Gives the routers a map with one shard, whose members answer every request with {@code reply}. */
    void publishReplyingGroup(byte[] reply) {
        NettyEnvironment node = createEnvironment("node", "node");
        CompletableFuture<String> address = new CompletableFuture<>();
        node.startStateMachine(() -> new StateMachine() {
            @Override
            public void handleStart() {}

            @Override
            public void handleMessage(Peer sender, Message message) {
                if (message instanceof DataRequest request) {
                    answeredWriteCount.addAndGet(request.requestId() == null ? 0 : 1);
                    DataReply answer = new DataReply(request.callId(), reply, 1, false, RouterFixture.HINTS);
                    if (replyDelay.isZero()) {
                        sender.sendMessage(answer);
                    } else {
                        node.scheduleTask(replyDelay.toNanos(), () -> sender.sendMessage(answer));
                    }
                } else if (message instanceof RouteRequest) {
                    // A node that has exceeded the silence timeout gets no read until it answers.
                    sender.sendMessage(new RouteReply(RouterFixture.CLUSTER_ID, createRoute(address.join())));
                }
            }

            @Override
            public void handleDisconnect(Peer peer) {}
        });
        address.complete(node.startListener(new HostPort("127.0.0.1", 0)).toString());
        publishGroup(address.join());
    }

    private NettyEnvironment createEnvironment(String name, String nodeId) {
        environments.add(new NettyEnvironment(
                name,
                new ProcessIdentity(nodeId),
                Service.STORAGE,
                TransportSettings.createDefault(SecuritySettings.NONE),
                new MetricRegistry(),
                failures::add));
        return environments.getLast();
    }

    private static GroupRoute createRoute(String address) {
        Member member = new Member("node", address);
        return new GroupRoute(0, 1, 0, member, member, member, 0);
    }

    private void publishGroup(String address) {
        MapUpdate map = new MapUpdate(
                RouterFixture.CLUSTER_ID,
                1,
                5,
                0,
                10,
                List.of(new ShardRoute(0, 1, 0)),
                List.of(createRoute(address)),
                List.of(),
                PoolCatalog.EMPTY);
        for (RouterLoop loop : loops) {
            loop.environment()
                    .callAsync(() -> {
                        loop.router().handleMessage(loop.environment().getCoordinatorPeer(silentAddress), map);
                        return true;
                    })
                    .join();
        }
    }

    Socket connectClient() throws IOException {
        clients.add(new Socket(LOOPBACK, server.getAddress().port()));
        return clients.getLast();
    }

    @Override
    public void close() throws IOException {
        for (Socket client : clients) {
            client.close();
        }
        server.close();
        environments.forEach(NettyEnvironment::close);
        silentSocket.close();
        assertThat(failures).isEmpty();
    }
}
