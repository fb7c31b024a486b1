package io.shardgate.router.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.MapMessage.MapUpdate;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.PoolCatalog;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.router.Router;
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
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A server with two event loops, whose coordinator accepts connections and never answers. */
final class ServerFixture implements AutoCloseable {
    private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");

    final RespServer server;

    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final List<Socket> clients = new ArrayList<>();
    private final List<RouterLoop> loops = new ArrayList<>();
    private final ServerSocket silentSocket = new ServerSocket(0, 50, LOOPBACK);
    private final String silentAddress = "127.0.0.1:" + silentSocket.getLocalPort();

    ServerFixture(RespServerSettings settings, String password, long requestTimeoutMillis) throws IOException {
        RouterSettings routerSettings =
                new RouterSettings(List.of(silentAddress), requestTimeoutMillis, password, false, false);
        for (int i = 0; i < 2; i++) {
            NettyEnvironment environment = new NettyEnvironment(
                    "router-" + i,
                    new ProcessIdentity("router"),
                    Service.STORAGE,
                    TransportSettings.createDefault(SecuritySettings.NONE),
                    new MetricRegistry(),
                    failures::add);
            loops.add(new RouterLoop(
                    environment, environment.startStateMachine(() -> new Router(environment, routerSettings))));
        }
        server = new RespServer(loops, new HostPort("127.0.0.1", 0), settings);
    }

    /** Gives the routers a map with one shard, whose members never answer. */
    void publishSilentGroup() {
        GroupRoute group = new GroupRoute(
                0,
                1,
                0,
                new Member("s0", silentAddress),
                new Member("s1", silentAddress),
                new Member("s2", silentAddress),
                0);
        MapUpdate map = new MapUpdate(
                77, 1, 5, 0, 10, List.of(new ShardRoute(0, 1, 0)), List.of(group), List.of(), PoolCatalog.EMPTY);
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
        loops.reversed().forEach(loop -> loop.environment().close());
        silentSocket.close();
        assertThat(failures).isEmpty();
    }
}
