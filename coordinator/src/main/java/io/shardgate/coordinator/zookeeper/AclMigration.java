package io.shardgate.coordinator.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardgate.coordinator.metadata.MetadataStore;
import io.shardgate.core.file.DurableFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZKUtil;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Transfers the nodes in an existing ensemble to a changed cluster secret, only with an ACL that the server has derived from the new
 * credential. The data directory keeps the last credential that had access, because only that can change the ACL.
 */
final class AclMigration {
    private static final Logger LOGGER = LoggerFactory.getLogger(AclMigration.class);
    private static final String ROOT_PATH = "/shardgate";
    private static final String VOTES_PREFIX = ROOT_PATH + "/secret-";
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);

    private AclMigration() {}

    /** Returns once the credential of {@code settings} has access. */
    static void acquireAccess(ZooKeeperSettings settings) throws Exception {
        Path directory = settings.dataDirectory().resolve("zookeeper-access");
        Path file = directory.resolve("credential");
        byte[] credential = ZooKeeperClients.getCredential(settings).getBytes(UTF_8);
        byte[] formerCredential = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
        if (Arrays.equals(credential, formerCredential)) {
            return;
        }
        while (!tryMigration(settings, formerCredential)) {
            Thread.sleep(RETRY_INTERVAL);
        }
        DurableFiles.createDirectories(directory);
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
        DurableFiles.replaceFile(file, credential);
    }

    private static boolean tryMigration(ZooKeeperSettings settings, byte[] formerCredential) throws Exception {
        try (CuratorFramework client = ZooKeeperClients.createClient(settings);
                CuratorFramework voterClient = ZooKeeperClients.createClient(settings)) {
            ZooKeeper handle = connectClient(client);
            ZooKeeper voter = connectClient(voterClient);
            if (formerCredential.length > 0) {
                handle.addAuthInfo("digest", formerCredential);
            }
            String votesPath = VOTES_PREFIX + ZooKeeperSecurity.deriveKey(settings, "votes");
            while (!hasAccess(handle)) {
                LOGGER.error(
                        "ZooKeeper's path={} belongs to another cluster secret; restore that secret, or start a coordinator"
                                + " that last ran with it",
                        ROOT_PATH);
                tryVote(settings, voter, votesPath);
                Thread.sleep(RETRY_INTERVAL);
            }
            if (formerCredential.length > 0 && handle.exists(ROOT_PATH, false) != null) {
                createVotesNode(handle, votesPath);
                migrateNodes(settings, handle, voter, votesPath);
                ZKUtil.deleteRecursive(handle, votesPath, 0);
            }
            return true;
        } catch (KeeperException e) {
            LOGGER.warn("cannot check the ACL of path={}: {}", ROOT_PATH, e.getMessage());
            return false;
        }
    }

    private static ZooKeeper connectClient(CuratorFramework client) throws Exception {
        client.start();
        client.blockUntilConnected();
        return client.getZookeeperClient().getZooKeeper();
    }

    private static boolean hasAccess(ZooKeeper handle) throws KeeperException, InterruptedException {
        try {
            if (handle.exists(ROOT_PATH, false) != null) {
                listPaths(handle);
            }
            return true;
        } catch (KeeperException.NoAuthException _) {
            return false;
        }
    }

    /** Lists parents before their children. It omits the votes, because a mistyped secret leaves a node that no other can read. */
    private static List<String> listPaths(ZooKeeper handle) throws KeeperException, InterruptedException {
        List<String> paths = new ArrayList<>(List.of(ROOT_PATH));
        for (String name : handle.getChildren(ROOT_PATH, false)) {
            String path = ROOT_PATH + "/" + name;
            if (!path.startsWith(VOTES_PREFIX)) {
                paths.addAll(ZKUtil.listSubTreeBFS(handle, path));
            }
        }
        return paths;
    }

    /** Both credentials have access to this node, so a coordinator that has lost the former one can vote too. */
    private static void createVotesNode(ZooKeeper handle, String votesPath)
            throws KeeperException, InterruptedException {
        try {
            handle.create(votesPath, new byte[0], ZooDefs.Ids.CREATOR_ALL_ACL, CreateMode.PERSISTENT);
        } catch (KeeperException.NodeExistsException _) {
            handle.setACL(votesPath, ZooDefs.Ids.CREATOR_ALL_ACL, -1);
        }
    }

    private static void tryVote(ZooKeeperSettings settings, ZooKeeper handle, String votesPath)
            throws KeeperException, InterruptedException {
        try {
            handle.create(
                    getVotePath(settings, votesPath), new byte[0], ZooDefs.Ids.CREATOR_ALL_ACL, CreateMode.EPHEMERAL);
        } catch (KeeperException.NodeExistsException
                | KeeperException.NoNodeException
                | KeeperException.NoAuthException e) {
            LOGGER.debug("added no vote to votesPath={}", votesPath, e);
        }
    }

    private static String getVotePath(ZooKeeperSettings settings, String votesPath) {
        return votesPath + "/" + settings.advertisedAddress();
    }

    /**
     * Returns once this coordinator or another has given every node to the new credential. {@code voter} has only that credential, so
     * the ACL of its vote holds the digest in the server's algorithm, which a client cannot query.
     */
    private static void migrateNodes(ZooKeeperSettings settings, ZooKeeper handle, ZooKeeper voter, String votesPath)
            throws KeeperException, InterruptedException {
        tryVote(settings, voter, votesPath);
        // ZooKeeper calls contains(null), which an immutable list refuses.
        List<ACL> acl = new ArrayList<>(voter.getACL(getVotePath(settings, votesPath), null));
        acl.removeIf(entry -> !entry.getId().getScheme().equals("digest"));
        while (!handle.getACL(ROOT_PATH, null).equals(acl)) {
            tryVote(settings, voter, votesPath);
            List<String> paths = listPaths(handle);
            if (mayMigrate(settings, paths, handle.getChildren(votesPath, false).size())) {
                // The root is last, so its ACL shows that the migration is complete.
                for (String path : paths.reversed()) {
                    handle.setACL(path, acl, -1);
                }
                LOGGER.info("gave the changed cluster secret exclusive access to path={}", ROOT_PATH);
                return;
            }
            LOGGER.error(
                    "the cluster secret has changed; waiting until most coordinators have the new one, and those with the former one have stopped");
            Thread.sleep(RETRY_INTERVAL);
        }
    }

    /** One coordinator's mistyped secret must not lock out the others while they have no session. */
    private static boolean mayMigrate(ZooKeeperSettings settings, List<String> paths, int voteCount) {
        boolean hasMajority = voteCount > settings.coordinatorAddresses().size() / 2;
        // The first coordinator of a new cluster may be the only one that has ever had access.
        boolean isNewCluster = paths.stream()
                .noneMatch(path -> path.startsWith(FencedSession.METADATA_PATH + "/")
                        && !path.equals(ZooKeeperMetadataStore.FORMAT_PATH)
                        && !path.endsWith("/" + MetadataStore.COORDINATORS_KEY));
        return (hasMajority || isNewCluster)
                && paths.stream().noneMatch(path -> path.startsWith(ZooKeeperMetadataStore.ELECTION_PATH + "/"));
    }
}
