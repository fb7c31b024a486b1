package io.shardgate.coordinator.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.zookeeper.common.QuorumX509Util;
import org.apache.zookeeper.common.X509Exception;
import org.apache.zookeeper.server.quorum.UnifiedServerSocket;
import org.apache.zookeeper.server.quorum.UnifiedServerSocket.UnifiedSocket;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks for and sends a {@link MemberReport}. A request is a version byte, a nonce and the caller's address, and a reply is
 * the report. Both have a MAC of the nonce and their content, under the cluster secret.
 *
 * <p>A release of format 2 may probe in plain text although the cluster uses TLS. Such a request has already exposed a MAC, so
 * it is answered, and permits plain requests to its sender until that answers with TLS.
 */
final class HistoryProbe implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryProbe.class);
    private static final int FORMAT_VERSION = 2;
    private static final int NONCE_BYTES = 16;
    private static final int MAX_CONTENT_BYTES = 16 << 10;
    private static final int TIMEOUT_MILLIS = 1_000;

    private final ZooKeeperSettings settings;
    private final Supplier<MemberReport> ownReport;
    private final Consumer<String> callerListener;
    private final ServerSocket listener;
    private final QuorumX509Util tlsFactory = new QuorumX509Util();
    private final Set<String> plainTextCallers = ConcurrentHashMap.newKeySet();
    private final UnauthenticatedSockets sockets = new UnauthenticatedSockets();
    private final SecureRandom random = new SecureRandom();
    private final Thread acceptor;

    /** {@code callerListener} receives the address of each caller, before its answer. */
    HistoryProbe(ZooKeeperSettings settings, Supplier<MemberReport> ownReport, Consumer<String> callerListener)
            throws IOException {
        this.settings = settings;
        this.ownReport = ownReport;
        this.callerListener = callerListener;
        EnsembleMember self = EnsembleMember.getListeningMember(settings);
        listener = settings.tls() == null ? new ServerSocket() : new UnifiedServerSocket(tlsFactory, true);
        try {
            listener.setReuseAddress(true);
            listener.bind(self.getProbeAddress());
        } catch (IOException e) {
            listener.close();
            throw new IOException("cannot listen on " + self.getProbeAddress() + ": " + e.getMessage(), e);
        }
        acceptor = Thread.ofPlatform().daemon().name("history-probe").start(this::acceptConnections);
    }

    MemberReport queryReport(String address) throws IOException {
        if (settings.tls() != null) {
            try {
                MemberReport report = exchangeMessages(tlsFactory.createSSLSocket(), address);
                plainTextCallers.remove(address);
                return report;
            } catch (X509Exception e) {
                throw new IOException("cannot load the TLS keys: " + e.getMessage(), e);
            } catch (IOException e) {
                if (!plainTextCallers.contains(address)) {
                    throw e;
                }
            }
        }
        return exchangeMessages(new Socket(), address);
    }

    private MemberReport exchangeMessages(Socket socket, String address) throws IOException {
        byte[] nonce = new byte[NONCE_BYTES];
        random.nextBytes(nonce);
        try (socket) {
            socket.setTcpNoDelay(true);
            socket.connect(EnsembleMember.parseAddress(address).getProbeAddress(), TIMEOUT_MILLIS);
            socket.setSoTimeout(TIMEOUT_MILLIS);
            DataOutputStream output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
            output.write(FORMAT_VERSION);
            output.write(nonce);
            writeSigned(output, "request", nonce, settings.advertisedAddress().getBytes(UTF_8));
            MemberReport report = MemberReport.CODEC.decodeRecord(readSigned(socket, "reply", nonce));
            if (!report.address().equals(address)) {
                throw new IOException("the coordinator there advertises address=" + report.address());
            }
            return report;
        } catch (EOFException e) {
            throw new IOException("it closed the connection; compare the releases and the cluster secrets", e);
        }
    }

    /** Returns when the port is free. The kernel keeps a closed socket bound until a blocked accept has returned. */
    @Override
    public void close() throws IOException {
        listener.close();
        tlsFactory.close();
        try {
            acceptor.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void acceptConnections() {
        while (!listener.isClosed()) {
            try {
                Socket socket = listener.accept();
                sockets.startAuthentication(socket, () -> answerRequest(socket));
            } catch (IOException e) {
                LOGGER.debug("accept failed", e);
            }
        }
    }

    private void answerRequest(Socket socket) {
        try (socket) {
            socket.setSoTimeout(TIMEOUT_MILLIS);
            socket.setTcpNoDelay(true);
            if (socket.getInputStream().read() == FORMAT_VERSION) {
                byte[] nonce = socket.getInputStream().readNBytes(NONCE_BYTES);
                String callerAddress = new String(readSigned(socket, "request", nonce), UTF_8);
                if (socket instanceof UnifiedSocket unified && unified.isPlaintextSocket()) {
                    plainTextCallers.add(callerAddress);
                }
                callerListener.accept(callerAddress);
                writeSigned(
                        new DataOutputStream(new BufferedOutputStream(socket.getOutputStream())),
                        "reply",
                        nonce,
                        MemberReport.CODEC.encodeRecord(ownReport.get()));
            }
        } catch (IOException e) {
            LOGGER.debug("probe from {} failed", socket.getRemoteSocketAddress(), e);
        }
    }

    private void writeSigned(DataOutputStream output, String direction, byte[] nonce, byte[] content)
            throws IOException {
        output.writeInt(content.length);
        output.write(content);
        output.write(computeMac(direction, nonce, content));
        output.flush();
    }

    private byte[] readSigned(Socket socket, String direction, byte[] nonce) throws IOException {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        byte[] content = input.readNBytes(Math.clamp(input.readInt(), 0, MAX_CONTENT_BYTES));
        byte[] expectedMac = computeMac(direction, nonce, content);
        if (!MessageDigest.isEqual(input.readNBytes(expectedMac.length), expectedMac)) {
            throw new IOException("its " + direction + " does not match this release and cluster secret");
        }
        return content;
    }

    private byte[] computeMac(String direction, byte[] nonce, byte[] content) {
        String statement = "probe " + direction + " " + HexFormat.of().formatHex(nonce) + " "
                + HexFormat.of().formatHex(content);
        return ZooKeeperSecurity.deriveKey(settings, statement).getBytes(UTF_8);
    }
}
