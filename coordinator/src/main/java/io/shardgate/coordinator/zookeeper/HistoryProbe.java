package io.shardgate.coordinator.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks for and reports a {@link MemberHistory}. A request is a version byte and a nonce.
 * A reply is the answer, and a MAC of the nonce, the ensemble, the member and the answer, under the cluster secret.
 */
final class HistoryProbe implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryProbe.class);
    private static final int FORMAT_VERSION = 2;
    private static final int NONCE_BYTES = 16;
    private static final int ANSWER_BYTES = 1 + Long.BYTES;
    private static final int TIMEOUT_MILLIS = 1_000;
    private static final int MAX_CONNECTION_COUNT = 16;

    private final ZooKeeperSettings settings;
    private final Supplier<MemberHistory> ownHistory;
    private final ServerSocket listener = new ServerSocket();
    private final Semaphore connectionPermits = new Semaphore(MAX_CONNECTION_COUNT);
    private final SecureRandom random = new SecureRandom();
    private final Thread acceptor;

    HistoryProbe(ZooKeeperSettings settings, Supplier<MemberHistory> ownHistory) throws IOException {
        this.settings = settings;
        this.ownHistory = ownHistory;
        EnsembleMember self = EnsembleMember.getListeningMember(settings);
        try {
            listener.setReuseAddress(true);
            listener.bind(self.getProbeAddress());
        } catch (IOException e) {
            listener.close();
            throw new IOException("cannot listen on " + self.getProbeAddress() + ": " + e.getMessage(), e);
        }
        acceptor = Thread.ofPlatform().daemon().name("history-probe").start(this::acceptConnections);
    }

    MemberHistory queryHistory(EnsembleMember member) throws IOException {
        byte[] nonce = new byte[NONCE_BYTES];
        random.nextBytes(nonce);
        try (Socket socket = new Socket()) {
            socket.connect(member.getProbeAddress(), TIMEOUT_MILLIS);
            socket.setSoTimeout(TIMEOUT_MILLIS);
            socket.getOutputStream().write(FORMAT_VERSION);
            socket.getOutputStream().write(nonce);
            byte[] answer = socket.getInputStream().readNBytes(ANSWER_BYTES);
            byte[] expectedMac = signAnswer(nonce, member, answer);
            if (MessageDigest.isEqual(socket.getInputStream().readNBytes(expectedMac.length), expectedMac)) {
                return new MemberHistory(answer[0] != 0, ByteBuffer.wrap(answer).getLong(1));
            }
            throw new IOException("its reply does not match this release, cluster secret and coordinator list");
        }
    }

    /** Returns when the port is free. The kernel keeps a closed socket bound until a blocked accept has returned. */
    @Override
    public void close() throws IOException {
        listener.close();
        try {
            acceptor.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void acceptConnections() {
        while (!listener.isClosed()) {
            connectionPermits.acquireUninterruptibly();
            try {
                Socket socket = listener.accept();
                Thread.startVirtualThread(() -> answerRequest(socket));
            } catch (IOException e) {
                connectionPermits.release();
                LOGGER.debug("accept failed", e);
            }
        }
    }

    private void answerRequest(Socket socket) {
        try (socket) {
            socket.setSoTimeout(TIMEOUT_MILLIS);
            if (socket.getInputStream().read() == FORMAT_VERSION) {
                byte[] nonce = socket.getInputStream().readNBytes(NONCE_BYTES);
                EnsembleMember self = EnsembleMember.getAdvertisedMember(settings);
                MemberHistory history = ownHistory.get();
                byte[] answer = ByteBuffer.allocate(ANSWER_BYTES)
                        .put((byte) (history.hasJoinedQuorum() ? 1 : 0))
                        .putLong(history.metadataId())
                        .array();
                socket.getOutputStream().write(answer);
                socket.getOutputStream().write(signAnswer(nonce, self, answer));
            }
        } catch (IOException e) {
            LOGGER.debug("probe from {} failed", socket.getRemoteSocketAddress(), e);
        } finally {
            connectionPermits.release();
        }
    }

    private byte[] signAnswer(byte[] nonce, EnsembleMember member, byte[] answer) {
        String statement = "history " + HexFormat.of().formatHex(nonce) + " " + settings.coordinatorAddresses() + " "
                + member.serverId() + " " + HexFormat.of().formatHex(answer);
        return ZooKeeperSecurity.deriveKey(settings, statement).getBytes(UTF_8);
    }
}
