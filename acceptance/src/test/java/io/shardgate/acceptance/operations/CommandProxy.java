package io.shardgate.acceptance.operations;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.Unpooled;
import io.shardgate.protocol.RespReplyParser;
import io.shardgate.protocol.RespWriter;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.function.IntSupplier;

/** Forwards one RESP command at a time, so that a test can put a fault between any two. */
final class CommandProxy implements AutoCloseable {
    interface Interceptor {
        /** Returns null to forward {@code arguments}, or the encoded reply. An IOException closes the connection. */
        String interceptCommand(List<String> arguments) throws IOException, InterruptedException;
    }

    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());

    /** {@code targetPort} is read for each connection. */
    CommandProxy(IntSupplier targetPort, Interceptor interceptor) throws IOException {
        Thread.ofPlatform().daemon().start(() -> {
            try {
                while (true) {
                    Socket client = listener.accept();
                    int port = targetPort.getAsInt();
                    Thread.ofPlatform().daemon().start(() -> forwardCommands(client, port, interceptor));
                }
            } catch (IOException _) {
                // The proxy is closed.
            }
        });
    }

    static byte[] encodeCommand(List<String> arguments) {
        RespWriter output = new RespWriter().writeArrayHeader(arguments.size());
        arguments.forEach(argument -> output.writeBulkString(argument.getBytes(ISO_8859_1)));
        return output.toByteArray();
    }

    int getPort() {
        return listener.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private static void forwardCommands(Socket client, int port, Interceptor interceptor) {
        try (client;
                Socket server = new Socket(InetAddress.getLoopbackAddress(), port)) {
            client.setTcpNoDelay(true);
            server.setTcpNoDelay(true);
            RespReplyParser requests = new RespReplyParser();
            RespReplyParser replies = new RespReplyParser();
            byte[] buffer = new byte[64 << 10];
            while (true) {
                while (!requests.parseNextReply()) {
                    int _ = receiveBytes(client, buffer, requests);
                }
                List<String> arguments = ((List<?>) requests.readBinaryValue())
                        .stream()
                                .map(argument -> new String((byte[]) argument, ISO_8859_1))
                                .toList();
                String reply = interceptor.interceptCommand(arguments);
                if (reply != null) {
                    client.getOutputStream().write(reply.getBytes(ISO_8859_1));
                    continue;
                }
                server.getOutputStream().write(encodeCommand(arguments));
                for (boolean isAnswered = false; !isAnswered; replies.skipValue()) {
                    while (!replies.parseNextReply()) {
                        client.getOutputStream().write(buffer, 0, receiveBytes(server, buffer, replies));
                    }
                    isAnswered = !replies.isPush();
                }
            }
        } catch (IOException | InterruptedException _) {
            // One side or the interceptor has ended the connection.
        }
    }

    private static int receiveBytes(Socket socket, byte[] buffer, RespReplyParser parser) throws IOException {
        int byteCount = socket.getInputStream().read(buffer);
        if (byteCount < 0) {
            throw new EOFException();
        }
        parser.appendBytes(Unpooled.wrappedBuffer(buffer, 0, byteCount));
        return byteCount;
    }
}
