package io.shardgate.coordinator.zookeeper;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells an elected coordinator that the others cannot connect to whether another candidate would be reachable. An offer is an ephemeral node with
 * the name of its candidate's election node. A healthy cluster has none.
 */
final class SuccessorOffers {
    private static final Logger LOGGER = LoggerFactory.getLogger(SuccessorOffers.class);
    private static final String OFFERS_PATH = "/shardgate/successors";

    private @Nullable String ownPath;

    /** Offers the candidate with {@code electionPath}, or withdraws the offer if that is null. The next call repeats a failed one. */
    void updateOffer(ZooKeeper handle, List<ACL> acl, @Nullable String electionPath) throws InterruptedException {
        String path = electionPath == null ? null : OFFERS_PATH + electionPath.substring(electionPath.lastIndexOf('/'));
        try {
            if (ownPath != null && !Objects.equals(ownPath, path) && handle.exists(ownPath, false) != null) {
                handle.delete(ownPath, -1);
            }
            ownPath = path;
            if (path != null && handle.exists(path, false) == null) {
                if (handle.exists(OFFERS_PATH, false) == null) {
                    handle.create(OFFERS_PATH, new byte[0], acl, CreateMode.PERSISTENT);
                }
                handle.create(path, new byte[0], acl, CreateMode.EPHEMERAL);
            }
        } catch (KeeperException e) {
            LOGGER.debug("cannot update the offer of electionPath={}", electionPath, e);
        }
    }

    /** Returns whether one of {@code candidateNames} other than the caller has an offer. */
    boolean hasOtherOffer(ZooKeeper handle, Set<String> candidateNames) throws KeeperException, InterruptedException {
        return handle.exists(OFFERS_PATH, false) != null
                && handle.getChildren(OFFERS_PATH, false).stream()
                        .anyMatch(name -> candidateNames.contains(name) && !(OFFERS_PATH + "/" + name).equals(ownPath));
    }
}
