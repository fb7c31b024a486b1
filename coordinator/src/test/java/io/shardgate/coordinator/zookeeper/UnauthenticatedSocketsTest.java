package io.shardgate.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UnauthenticatedSocketsTest {
    private final UnauthenticatedSockets sockets = new UnauthenticatedSockets();

    @Test
    void evictsTheOldestSocketOfTheBusiestHostAndExpiresTheRest() {
        Socket member = addSocket("127.0.0.2");
        List<Socket> others = Stream.generate(() -> addSocket("127.0.0.3"))
                .limit(UnauthenticatedSockets.MAX_SOCKET_COUNT)
                .toList();
        sockets.removeSocket(member);
        others.subList(0, others.size() - 1).forEach(sockets::removeSocket);

        await().atMost(Duration.ofSeconds(60))
                .untilAsserted(() -> assertThat(others)
                        .filteredOn(Socket::isClosed)
                        .containsExactly(others.getFirst(), others.getLast()));
        assertThat(member.isClosed()).isFalse();
    }

    @Test
    void boundsTheThreadsThatACloseDoesNotEnd() {
        CompletableFuture<Void> lookup = new CompletableFuture<>();
        int initialCount = ManagementFactory.getThreadMXBean().getThreadCount();
        for (int i = 0; i < 1_000; i++) {
            sockets.startAuthentication(createSocket("127.0.0.3"), lookup::join);
        }
        int addedCount = ManagementFactory.getThreadMXBean().getThreadCount() - initialCount;
        lookup.complete(null);
        assertThat(addedCount).isLessThan(3 * UnauthenticatedSockets.MAX_SOCKET_COUNT);
    }

    private Socket addSocket(String host) {
        Socket socket = createSocket(host);
        sockets.addSocket(socket);
        return socket;
    }

    private static Socket createSocket(String host) {
        return new Socket() {
            private boolean isHandshaking;

            @Override
            public InetAddress getInetAddress() {
                // ZooKeeper's socket throws while its own thread starts the TLS handshake.
                assertThat(isHandshaking).isFalse();
                isHandshaking = true;
                return InetAddress.ofLiteral(host);
            }
        };
    }
}
