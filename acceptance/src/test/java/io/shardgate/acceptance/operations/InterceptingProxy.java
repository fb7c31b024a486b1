package io.shardgate.acceptance.operations;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.shardgate.acceptance.fixture.ClusterFixture;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Forwards connections to a router, and runs an action before it forwards the first request with a given command name. */
final class InterceptingProxy implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
    private final AtomicBoolean hasIntercepted = new AtomicBoolean();

    InterceptingProxy(int routerPort, String commandName, Runnable action) throws IOException {
        Consumer<String> inspector = request -> {
            if (request.contains(commandName) && !hasIntercepted.getAndSet(true)) {
                action.run();
            }
        };
        Thread.startVirtualThread(() -> acceptConnections(routerPort, inspector));
    }

    String getAddress() {
        return ClusterFixture.HOST + ":" + listener.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void acceptConnections(int routerPort, Consumer<String> inspector) {
        try {
            while (true) {
                Socket client = listener.accept();
                Socket router = new Socket(InetAddress.getLoopbackAddress(), routerPort);
                Thread.startVirtualThread(() -> copyBytes(client, router, inspector));
                Thread.startVirtualThread(() -> copyBytes(router, client, _ -> {}));
            }
        } catch (IOException closed) {
            // The test has ended.
        }
    }

    private static void copyBytes(Socket source, Socket target, Consumer<String> inspector) {
        byte[] buffer = new byte[65_536];
        try (source;
                target) {
            for (int length = source.getInputStream().read(buffer);
                    length > 0;
                    length = source.getInputStream().read(buffer)) {
                inspector.accept(new String(buffer, 0, length, ISO_8859_1));
                target.getOutputStream().write(buffer, 0, length);
            }
        } catch (IOException closed) {
            // The other direction has ended.
        }
    }
}
