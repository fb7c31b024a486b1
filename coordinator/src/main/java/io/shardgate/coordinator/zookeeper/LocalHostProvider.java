package io.shardgate.coordinator.zookeeper;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Collection;
import org.apache.zookeeper.client.HostProvider;

/**
 * Directs the client to the server in this process, which shares its pauses and partitions. Unlike ZooKeeper's own
 * provider, it adds no delay of 1 s between attempts, which would outlast the session.
 */
record LocalHostProvider(InetSocketAddress address) implements HostProvider {
    /** The address carries the advertised host as its name, so that TLS verifies that name and not a reverse lookup. */
    static LocalHostProvider createProvider(ZooKeeperSettings settings) throws UnknownHostException {
        EnsembleMember self = EnsembleMember.getListeningMember(settings);
        String name = EnsembleMember.getAdvertisedMember(settings).host();
        return new LocalHostProvider(new InetSocketAddress(
                InetAddress.getByAddress(name, self.resolveClientHost().getAddress()), self.getClientPort()));
    }

    @Override
    public int size() {
        return 1;
    }

    @Override
    public InetSocketAddress next(long spinDelayMillis) {
        return address;
    }

    @Override
    public void onConnected() {}

    @Override
    public boolean updateServerList(Collection<InetSocketAddress> addresses, InetSocketAddress currentAddress) {
        return false;
    }
}
