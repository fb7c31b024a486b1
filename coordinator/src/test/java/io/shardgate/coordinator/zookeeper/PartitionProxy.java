package io.shardgate.coordinator.zookeeper;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/** Forwards local ports. A connection that a partition has interrupted stays silent, as during TCP's retransmission backoff. */
final class PartitionProxy implements Closeable {
    private final Queue<Closeable> sockets = new ConcurrentLinkedQueue<>();
    /** Shared by the connections that were opened since the last partition ended. */
    private volatile AtomicBoolean isInterrupted = new AtomicBoolean();

    void forwardPort(int listenPort, int targetPort) throws IOException {
        forwardPort(listenPort, InetAddress.getLoopbackAddress().getHostAddress(), targetPort);
    }

    void forwardPort(int listenPort, String targetHost, int targetPort) throws IOException {
        ServerSocket listener = new ServerSocket(listenPort, 0, InetAddress.getLoopbackAddress());
        sockets.add(listener);
        Thread.startVirtualThread(() -> {
            while (!listener.isClosed()) {
                acceptConnection(listener, targetHost, targetPort);
            }
        });
    }

    void beginPartition() {
        isInterrupted.set(true);
    }

    void endPartition() {
        isInterrupted = new AtomicBoolean();
    }

    @Override
    public void close() throws IOException {
        for (Closeable socket : sockets) {
            socket.close();
        }
    }

    private void acceptConnection(ServerSocket listener, String targetHost, int targetPort) {
        try {
            Socket client = listener.accept();
            sockets.add(client);
            Socket server = new Socket(targetHost, targetPort);
            sockets.add(server);
            AtomicBoolean isSilent = isInterrupted;
            Thread.startVirtualThread(() -> copyBytes(client, server, isSilent));
            Thread.startVirtualThread(() -> copyBytes(server, client, isSilent));
        } catch (IOException _) {
            // The proxy is closed, or the target has not started and the client retries after its timeout.
        }
    }

    private static void copyBytes(Socket source, Socket target, AtomicBoolean isSilent) {
        try (Closeable _ = () -> (isSilent.get() ? source : target).close()) {
            byte[] buffer = new byte[4096];
            int byteCount;
            while ((byteCount = source.getInputStream().read(buffer)) >= 0) {
                if (!isSilent.get()) {
                    target.getOutputStream().write(buffer, 0, byteCount);
                }
            }
        } catch (IOException _) {
            // The other direction has closed the connection.
        }
    }
}
