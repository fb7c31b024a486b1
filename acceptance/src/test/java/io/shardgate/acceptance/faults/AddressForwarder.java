package io.shardgate.acceptance.faults;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.transport.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/** A loopback address that a test can point at another process, as a host name can be pointed at another machine. */
final class AddressForwarder implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(Ports.reserveRange(3), 0, InetAddress.getLoopbackAddress());
    private final List<Socket> sockets = new ArrayList<>();
    private int targetPort;

    AddressForwarder(int targetPort) throws IOException {
        this.targetPort = targetPort;
        Thread.startVirtualThread(this::acceptConnections);
    }

    String getAddress() {
        return ClusterFixture.HOST + ":" + listener.getLocalPort();
    }

    /** Closes the open connections, and forwards new ones to {@code port}. */
    synchronized void changeTarget(int port) throws IOException {
        targetPort = port;
        for (Socket socket : sockets) {
            socket.close();
        }
        sockets.clear();
    }

    @Override
    public void close() throws IOException {
        listener.close();
        changeTarget(0);
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket client = listener.accept();
                Thread.startVirtualThread(() -> forwardConnection(client));
            }
        } catch (IOException _) {
            // The listener was closed.
        }
    }

    private void forwardConnection(Socket client) {
        try (client;
                Socket target = connectToTarget()) {
            Thread.startVirtualThread(() -> copyBytes(client, target));
            copyBytes(target, client);
        } catch (IOException _) {
            // The target is not listening, and the client sees its connection close.
        }
    }

    private synchronized Socket connectToTarget() throws IOException {
        sockets.add(new Socket(InetAddress.getLoopbackAddress(), targetPort));
        return sockets.getLast();
    }

    private static void copyBytes(Socket source, Socket destination) {
        try (destination) {
            destination.setTcpNoDelay(true);
            source.getInputStream().transferTo(destination.getOutputStream());
        } catch (IOException _) {
            // One side has closed the connection, and the other side is closed here.
        }
    }
}
