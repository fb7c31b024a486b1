package io.shardgate.coordinator.zookeeper;

import java.net.InetSocketAddress;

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

    String formatConnectString() {
        return formatHost() + ":" + getClientPort();
    }

    /** Returns the host with the quorum port and the election port. */
    String formatServerEntry() {
        return formatHost() + ":" + (basePort + 3) + ":" + (basePort + 4);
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
