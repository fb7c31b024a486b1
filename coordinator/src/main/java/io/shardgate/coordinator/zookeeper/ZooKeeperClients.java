package io.shardgate.coordinator.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.UnknownHostException;
import java.util.List;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.framework.api.ACLProvider;
import org.apache.curator.retry.RetryForever;
import org.apache.zookeeper.ClientCnxnSocketNetty;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.data.ACL;

/** Creates the client of the embedded server or of an existing ensemble. */
final class ZooKeeperClients {
    /** Bounds the failover of a coordinator that crashes or pauses. An existing ensemble may impose a longer one. */
    static final int SESSION_TIMEOUT_MILLIS = 1_600;

    private static final int RETRY_INTERVAL_MILLIS = 100;

    private ZooKeeperClients() {}

    static CuratorFramework createClient(ZooKeeperSettings settings) throws UnknownHostException {
        String externalConnectString = settings.externalConnectString();
        ZKClientConfig config = new ZKClientConfig();
        config.setProperty(ZooKeeperSecurity.FIPS_MODE_PROPERTY, "false");
        config.setProperty(
                ZKClientConfig.ENABLE_CLIENT_SASL_KEY,
                String.valueOf(settings.clusterSecret() != null && externalConnectString == null));
        if (settings.tls() != null) {
            ClientPortTlsContext.removeSupplier(config);
            config.setProperty(ZKClientConfig.SECURE_CLIENT, "true");
            config.setProperty(ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET, ClientCnxnSocketNetty.class.getName());
        }
        CuratorFrameworkFactory.Builder builder = CuratorFrameworkFactory.builder()
                .ensembleTracker(false)
                .sessionTimeoutMs(SESSION_TIMEOUT_MILLIS)
                .connectionTimeoutMs(SESSION_TIMEOUT_MILLIS)
                .retryPolicy(new RetryForever(RETRY_INTERVAL_MILLIS))
                .aclProvider(new FixedAclProvider(getAcl(settings)));
        if (externalConnectString != null) {
            builder.connectString(externalConnectString).zkClientConfig(config);
        } else {
            // Curator bypasses the factory if it is given a client configuration of its own.
            LocalHostProvider server = LocalHostProvider.createProvider(settings);
            builder.connectString(EnsembleMember.getListeningMember(settings).formatConnectString())
                    .zookeeperFactory((connectString, timeoutMillis, watcher, isReadOnly) ->
                            new ZooKeeper(connectString, timeoutMillis, watcher, isReadOnly, server, config));
        }
        if (needsAcl(settings)) {
            builder.authorization("digest", getCredential(settings).getBytes(UTF_8));
        }
        return builder.build();
    }

    /** The embedded server refuses every unauthenticated session, so only an existing ensemble needs an ACL. */
    static List<ACL> getAcl(ZooKeeperSettings settings) {
        return needsAcl(settings) ? ZooDefs.Ids.CREATOR_ALL_ACL : ZooDefs.Ids.OPEN_ACL_UNSAFE;
    }

    static String getCredential(ZooKeeperSettings settings) {
        return ZooKeeperSecurity.USER_NAME + ":" + ZooKeeperSecurity.deriveKey(settings, "digest");
    }

    static boolean needsAcl(ZooKeeperSettings settings) {
        return settings.externalConnectString() != null && settings.clusterSecret() != null;
    }

    private record FixedAclProvider(List<ACL> acl) implements ACLProvider {
        @Override
        public List<ACL> getDefaultAcl() {
            return acl;
        }

        @Override
        public List<ACL> getAclForPath(String path) {
            return acl;
        }
    }
}
