package io.shardgate.transport;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Probes and reserves loopback ports. */
public final class Ports {
    public static final String LOOPBACK_HOST = "127.0.0.1";
    public static final int MAX_PORT = 65_535;

    private static final int SEARCHED_PORT_COUNT = 12_768;
    private static final int FIRST_UNPRIVILEGED_PORT = 1_024;
    private static final int DEFAULT_FIRST_EPHEMERAL_PORT = 32_768;
    private static final Path EPHEMERAL_RANGE_FILE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    private static final int BLOCK_PORT_COUNT = 128;
    private static final int BLOCK_COUNT = SEARCHED_PORT_COUNT / BLOCK_PORT_COUNT;

    /** Each socket listens on the last port of a reserved block, as a lock between processes. */
    private static final List<ServerSocket> BLOCK_LOCKS = new ArrayList<>();

    private Ports() {}

    /**
     * Returns the first of {@code portCount} consecutive free ports. No other call, in any process, returns one of them
     * until this process exits or calls {@link #releaseRange}.
     */
    public static synchronized int reserveRange(int portCount) {
        if (portCount >= BLOCK_PORT_COUNT) {
            throw new IllegalArgumentException("portCount=" + portCount + " must be less than " + BLOCK_PORT_COUNT);
        }
        int endPort = findSearchEnd();
        int startPort = endPort - SEARCHED_PORT_COUNT;
        int firstBlockIndex = ThreadLocalRandom.current().nextInt(BLOCK_COUNT);
        for (int offset = 0; offset < BLOCK_COUNT; offset++) {
            int firstPort = startPort + (firstBlockIndex + offset) % BLOCK_COUNT * BLOCK_PORT_COUNT;
            // The lock comes first, because a probe briefly binds a port that the block's holder may be about to bind.
            if (tryLockBlock(firstPort)
                    && IntStream.range(firstPort, firstPort + portCount).allMatch(Ports::isFree)) {
                return firstPort;
            }
        }
        String message =
                "found no %d consecutive free ports between %d and %d".formatted(portCount, startPort, endPort);
        throw new UncheckedIOException(message, new BindException(message));
    }

    /** Does nothing unless {@code firstPort} is a result of {@link #reserveRange}. */
    public static synchronized void releaseRange(int firstPort) {
        for (ServerSocket lock : List.copyOf(BLOCK_LOCKS)) {
            if (lock.getLocalPort() == firstPort + BLOCK_PORT_COUNT - 1) {
                BLOCK_LOCKS.remove(lock);
                try {
                    lock.close();
                } catch (IOException exception) {
                    throw new UncheckedIOException("cannot release firstPort=" + firstPort, exception);
                }
            }
        }
    }

    /** An outgoing connection could take an ephemeral port before a server binds it, so the search stays below them. */
    private static int findSearchEnd() {
        try {
            int firstEphemeralPort = Integer.parseInt(
                    Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst().split("\\s", -1)[0]);
            return Math.max(firstEphemeralPort, FIRST_UNPRIVILEGED_PORT + SEARCHED_PORT_COUNT);
        } catch (IOException | NumberFormatException exception) {
            return DEFAULT_FIRST_EPHEMERAL_PORT;
        }
    }

    private static boolean tryLockBlock(int firstPort) {
        try {
            BLOCK_LOCKS.add(
                    new ServerSocket(firstPort + BLOCK_PORT_COUNT - 1, 1, InetAddress.ofLiteral(LOOPBACK_HOST)));
            return true;
        } catch (IOException exception) {
            return false;
        }
    }

    public static boolean isListening(int port) {
        try (Socket _ = new Socket(InetAddress.ofLiteral(LOOPBACK_HOST), port)) {
            return true;
        } catch (IOException exception) {
            return false;
        }
    }

    public static boolean isFree(int port) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(InetAddress.ofLiteral(LOOPBACK_HOST), port));
            return true;
        } catch (IOException exception) {
            return false;
        }
    }
}
