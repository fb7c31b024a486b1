package io.shardgate.coordinator.zookeeper;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Arrays;

/** A coordinator as a member of the embedded ensemble. Its ports follow the coordinator's own port. */
record EnsembleMember(String host, int basePort) {
    static EnsembleMember parseAddress(String address) {
        int separatorIndex = address.lastIndexOf(':');
        return new EnsembleMember(
                address.substring(0, separatorIndex), Integer.parseInt(address.substring(separatorIndex + 1)));
    }

    static EnsembleMember getAdvertisedMember(ZooKeeperSettings settings) {
        return parseAddress(settings.advertisedAddress());
    }

    /** Returns this process at its listen address. */
    static EnsembleMember getListeningMember(ZooKeeperSettings settings) {
        return new EnsembleMember(settings.listenHost(), settings.listenPort());
    }

    int getClientPort() {
        return basePort + 2;
    }

    /**
     * Returns the loopback address of the client port, which only this process uses. It ends like the host's address, so
     * coordinators on different addresses of one machine can have equal ports.
     */
    InetAddress resolveClientHost() throws UnknownHostException {
        InetAddress address = InetAddress.getAllByName(host)[0];
        if (address.isAnyLocalAddress()) {
            return InetAddress.getLoopbackAddress();
        } else if (address.isLoopbackAddress()) {
            return address;
        }
        byte[] bytes = address.getAddress();
        byte[] loopbackBytes = Arrays.copyOfRange(bytes, bytes.length - 4, bytes.length);
        loopbackBytes[0] = 127;
        return InetAddress.getByAddress(loopbackBytes);
    }

    String formatConnectString() {
        return formatHost() + ":" + getClientPort();
    }

    /** Returns the host with the quorum port and the election port. */
    String formatServerEntry() {
        return formatHost() + ":" + (basePort + 3) + ":"
                + getUnresolvedElectionAddress().getPort();
    }

    InetSocketAddress getUnresolvedElectionAddress() {
        return InetSocketAddress.createUnresolved(formatHost(), basePort + 4);
    }

    InetSocketAddress getProbeAddress() {
        return new InetSocketAddress(host, basePort + 5);
    }

    boolean isWildcard() {
        InetSocketAddress address = getProbeAddress();
        return !address.isUnresolved() && address.getAddress().isAnyLocalAddress();
    }

    private String formatHost() {
        return host.contains(":") && !host.startsWith("[") ? "[" + host + "]" : host;
    }
}
