package io.shardgate.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.shardgate.cli.text.CliException;
import io.shardgate.client.ClientSettings;
import io.shardgate.protocol.MalformedReplyException;
import io.shardgate.protocol.RespReplyParser;
import io.shardgate.protocol.RespReplyParser.ErrorReply;
import io.shardgate.protocol.RespWriter;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/** One blocking, authenticated connection. It reads only on demand, so a slow caller buffers at most one reply. */
final class RespSocket implements AutoCloseable {
    private static final int CONNECT_TIMEOUT_MILLIS = 10_000;

    static final byte[][] INFO_COMMAND = createCommand("INFO");

    /** The timeout of a write applies to each part of this size. */
    private static final int WRITE_CHUNK_BYTES = 256 << 10;

    private static final ScheduledThreadPoolExecutor WRITE_TIMER = createWriteTimer();

    /** Closing the TLS layer would wait for a blocked write. */
    private final Socket tcpSocket;

    private final Socket socket;
    private final RespReplyParser parser = new RespReplyParser();
    private final byte[] buffer = new byte[64 << 10];

    private RespSocket(Socket tcpSocket, Socket socket) {
        this.tcpSocket = tcpSocket;
        this.socket = socket;
    }

    /** Throws a CliException if the server refuses the password or the database, or fails {@link #verifyIdentity}. */
    static RespSocket openSocket(Endpoint endpoint, InetSocketAddress address) throws IOException {
        Socket socket = new Socket();
        try {
            socket.connect(new InetSocketAddress(address.getHostString(), address.getPort()), CONNECT_TIMEOUT_MILLIS);
            socket.setTcpNoDelay(true);
            socket.setSoTimeout(CONNECT_TIMEOUT_MILLIS);
            RespSocket connection =
                    new RespSocket(socket, addTls(socket, endpoint.settings().getSslContext(), address));
            connection.performHandshake(endpoint);
            // The other half of the timeout is for another router.
            socket.setSoTimeout(Math.clamp(endpoint.timeout().toMillis() / 2, 1, Integer.MAX_VALUE));
            return connection;
        } catch (MalformedReplyException e) {
            socket.close();
            throw new IOException("it does not speak RESP: " + e.getMessage(), e);
        } catch (EOFException e) {
            socket.close();
            throw new IOException("it closed the connection; check whether it needs TLS", e);
        } catch (IOException | RuntimeException e) {
            socket.close();
            throw e;
        }
    }

    /** Encodes each argument that is no byte array as text. */
    static byte[][] createCommand(Object... arguments) {
        return Stream.of(arguments)
                .map(argument -> argument instanceof byte[] bytes
                        ? bytes
                        : argument.toString().getBytes(UTF_8))
                .toArray(byte[][]::new);
    }

    void sendCommands(List<byte[][]> commands) throws IOException {
        RespWriter output = new RespWriter();
        for (byte[][] arguments : commands) {
            output.writeArrayHeader(arguments.length);
            for (byte[] argument : arguments) {
                output.writeBulkString(argument);
            }
        }
        byte[] bytes = output.takeBytes();
        for (int offset = 0; offset < bytes.length; offset += WRITE_CHUNK_BYTES) {
            writeChunk(bytes, offset, Math.min(WRITE_CHUNK_BYTES, bytes.length - offset));
        }
    }

    /** Returns the parser at the start of the next reply or push. */
    RespReplyParser receiveReply() throws IOException {
        while (!parser.parseNextReply()) {
            int byteCount = socket.getInputStream().read(buffer);
            if (byteCount < 0) {
                throw new EOFException("the connection was closed");
            }
            parser.appendBytes(Unpooled.wrappedBuffer(buffer, 0, byteCount));
        }
        return parser;
    }

    /** Receives the reply to {@link #INFO_COMMAND}, and throws unless the endpoint's identity accepts it. */
    void verifyIdentity(Endpoint endpoint) throws IOException {
        if (!(receiveHandshakeReply(endpoint) instanceof byte[] text)) {
            throw new CliException("the " + endpoint.role() + " replied to INFO without a text");
        }
        endpoint.identity().verifyInfo(endpoint.role(), ServerIdentity.parseInfo(text));
    }

    @Override
    public void close() throws IOException {
        tcpSocket.close();
    }

    /** A socket's own timeout limits only reads. */
    private void writeChunk(byte[] bytes, int offset, int length) throws IOException {
        int timeoutMillis = tcpSocket.getSoTimeout();
        Future<Boolean> timer = WRITE_TIMER.schedule(
                () -> {
                    tcpSocket.close();
                    return true;
                },
                timeoutMillis,
                TimeUnit.MILLISECONDS);
        try {
            socket.getOutputStream().write(bytes, offset, length);
        } catch (IOException e) {
            throw tcpSocket.isClosed()
                    ? new SocketTimeoutException("a write timed out after " + timeoutMillis + " ms")
                    : e;
        } finally {
            timer.cancel(false);
        }
    }

    private static ScheduledThreadPoolExecutor createWriteTimer() {
        ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().daemon().name("transfer-timer").factory());
        timer.setRemoveOnCancelPolicy(true);
        return timer;
    }

    private void performHandshake(Endpoint endpoint) throws IOException {
        ClientSettings settings = endpoint.settings();
        String user = settings.getUser();
        String password = settings.getPassword();
        List<byte[][]> commands = new ArrayList<>();
        if (password != null) {
            commands.add(user == null ? createCommand("AUTH", password) : createCommand("AUTH", user, password));
        }
        if (endpoint.database() != 0) {
            commands.add(createCommand("SELECT", endpoint.database()));
        }
        for (byte[][] command : commands) {
            sendCommands(List.<byte[][]>of(command));
            Object _ = receiveHandshakeReply(endpoint);
        }
        sendCommands(List.<byte[][]>of(INFO_COMMAND));
        verifyIdentity(endpoint);
    }

    /** Every error ends the connection: after a refused {@code SELECT}, the next command may succeed in database 0. */
    private @Nullable Object receiveHandshakeReply(Endpoint endpoint) throws IOException {
        Object reply = ServerConnection.receiveFinalReply(this);
        if (reply instanceof ErrorReply error) {
            throw new CliException("the " + endpoint.role() + " refused the connection: " + error.message());
        }
        return reply;
    }

    private static Socket addTls(Socket socket, @Nullable SSLContext sslContext, InetSocketAddress address)
            throws IOException {
        if (sslContext == null) {
            return socket;
        }
        SSLSocket sslSocket = (SSLSocket)
                sslContext.getSocketFactory().createSocket(socket, address.getHostString(), address.getPort(), true);
        SSLParameters parameters = sslSocket.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        sslSocket.setSSLParameters(parameters);
        return sslSocket;
    }
}
