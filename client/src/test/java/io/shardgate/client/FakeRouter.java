package io.shardgate.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.shardgate.protocol.RespReplyParser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import javax.net.ServerSocketFactory;

/** A loopback server that performs the handshake and passes each {@code CALL} to a test. */
final class FakeRouter implements AutoCloseable {
    static final int SHARD_COUNT = 256;

    volatile long clusterId = 77;
    volatile int shardCount = SHARD_COUNT;
    volatile String password;

    private final ServerSocket serverSocket;
    private final Thread acceptor;
    private final Consumer<ReceivedCall> handler;
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();

    record ReceivedCall(FakeRouter router, Socket socket, List<String> arguments) {
        long getSequence() {
            return Long.parseLong(arguments.get(2));
        }

        String getRequestId() {
            return arguments.get(4);
        }

        String getCommand() {
            return String.join(" ", arguments.subList(6, arguments.size()));
        }

        void sendFragment(long newSequence, int remainingBytes, String fragment) {
            sendText(
                    socket,
                    ">4\r\n:" + arguments.get(1) + "\r\n:" + newSequence + "\r\n:" + remainingBytes + "\r\n$"
                            + fragment.length() + "\r\n" + fragment + "\r\n");
        }

        void announcePool(String name, int shardCount) {
            sendText(
                    socket,
                    ">2\r\n$5\r\npools\r\n*1\r\n*2\r\n$" + name.length() + "\r\n" + name + "\r\n:" + shardCount
                            + "\r\n");
        }

        void sendReply(long newSequence, String encodedReply) {
            sendText(socket, "*3\r\n:" + arguments.get(1) + "\r\n:" + newSequence + "\r\n" + encodedReply + "\r\n");
        }
    }

    FakeRouter(Consumer<ReceivedCall> handler) throws IOException {
        this(ServerSocketFactory.getDefault(), handler);
    }

    FakeRouter(ServerSocketFactory factory, Consumer<ReceivedCall> handler) throws IOException {
        this.handler = handler;
        serverSocket = factory.createServerSocket(0, 50, InetAddress.getLoopbackAddress());
        acceptor = startThread(this::acceptConnections);
    }

    String getAddress() {
        return "127.0.0.1:" + serverSocket.getLocalPort();
    }

    @Override
    public void close() {
        try {
            serverSocket.close();
            // A concurrent accept can still return a socket.
            acceptor.join();
            for (Socket socket : sockets) {
                socket.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket socket = serverSocket.accept();
                socket.setTcpNoDelay(true);
                sockets.add(socket);
                startThread(() -> serveConnection(socket));
            }
        } catch (IOException expected) {
            // The router was closed.
        }
    }

    private void serveConnection(Socket socket) {
        RespReplyParser parser = new RespReplyParser();
        byte[] buffer = new byte[8192];
        boolean isAuthenticated = password == null;
        try (socket) {
            for (int length; (length = socket.getInputStream().read(buffer)) > 0; ) {
                parser.appendBytes(Unpooled.wrappedBuffer(buffer, 0, length));
                while (parser.parseNextReply()) {
                    List<String> arguments = ((List<?>) parser.readValue())
                            .stream().map(String.class::cast).toList();
                    if (arguments.get(0).equals("AUTH")) {
                        isAuthenticated = arguments.get(1).equals(password);
                        sendText(socket, isAuthenticated ? "+OK\r\n" : "-WRONGPASS invalid password\r\n");
                    } else if (!isAuthenticated) {
                        sendText(socket, "-NOAUTH Authentication required.\r\n");
                    } else if (arguments.get(0).equals("MULTIPLEX")) {
                        sendText(socket, "*3\r\n:" + clusterId + "\r\n:" + shardCount + "\r\n*0\r\n");
                    } else {
                        handler.accept(new ReceivedCall(this, socket, arguments));
                    }
                }
            }
        } catch (IOException | UncheckedIOException expected) {
            // One side closed the connection.
        }
    }

    static void sendText(Socket socket, String text) {
        try {
            synchronized (socket) {
                socket.getOutputStream().write(text.getBytes(UTF_8));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Thread startThread(Runnable task) {
        Thread thread = new Thread(task, "fake-router");
        thread.setDaemon(true);
        thread.start();
        return thread;
    }
}
