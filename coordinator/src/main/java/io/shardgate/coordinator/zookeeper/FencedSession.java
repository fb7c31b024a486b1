package io.shardgate.coordinator.zookeeper;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Stat;

/**
 * One elected coordinator's access to the metadata. Every write is a transaction that also checks the coordinator's
 * election node and the version of the metadata's parent node, which each newly elected coordinator increments first.
 * No operation is retried: after any exception the session must be discarded.
 */
final class FencedSession {
    static final String METADATA_PATH = "/shardgate/metadata";
    /** Keeps a reply below ZooKeeper's limit of 1 MB. */
    private static final int KEYS_PER_READ = 200;

    private final ZooKeeper client;
    private final List<ACL> acl;
    private final List<Op> fenceChecks;
    private final long metadataId;
    private final Set<String> existingKeys = new HashSet<>();

    FencedSession(ZooKeeper client, List<ACL> acl, String electionPath) throws KeeperException, InterruptedException {
        this.client = client;
        this.acl = acl;
        if (client.exists(METADATA_PATH, false) == null) {
            client.create(METADATA_PATH, new byte[0], acl, CreateMode.PERSISTENT);
        }
        Op electionCheck = Op.check(electionPath, -1);
        List<OpResult> results = client.multi(List.of(electionCheck, Op.setData(METADATA_PATH, new byte[0], -1)));
        Stat parent = ((OpResult.SetDataResult) results.getLast()).getStat();
        int version = parent.getVersion();
        this.metadataId = parent.getCtime();
        this.fenceChecks = List.of(electionCheck, Op.check(METADATA_PATH, version));
    }

    /** See {@link MemberHistory}. */
    long getMetadataId() {
        return metadataId;
    }

    /** The reads follow the fencing write in the same session, so they see every write that preceded it. */
    Map<String, byte[]> readAll() throws KeeperException, InterruptedException {
        List<String> keys = client.getChildren(METADATA_PATH, false);
        Map<String, byte[]> contents = new TreeMap<>();
        for (int start = 0; start < keys.size(); start += KEYS_PER_READ) {
            List<String> batch = keys.subList(start, Math.min(keys.size(), start + KEYS_PER_READ));
            List<OpResult> results = client.multi(
                    batch.stream().map(key -> Op.getData(getPath(key))).toList());
            for (int i = 0; i < batch.size(); i++) {
                if (results.get(i) instanceof OpResult.ErrorResult error) {
                    throw KeeperException.create(KeeperException.Code.get(error.getErr()), getPath(batch.get(i)));
                }
                contents.put(batch.get(i), ((OpResult.GetDataResult) results.get(i)).getData());
            }
        }
        existingKeys.addAll(keys);
        return contents;
    }

    /** A transaction of checks alone still passes through the quorum, which makes it a linearizable read. */
    void writeEntries(Map<String, byte[]> updates, List<String> deletedKeys)
            throws KeeperException, InterruptedException {
        List<Op> operations = new ArrayList<>(fenceChecks);
        updates.forEach((key, value) -> operations.add(
                existingKeys.add(key)
                        ? Op.create(getPath(key), value, acl, CreateMode.PERSISTENT)
                        : Op.setData(getPath(key), value, -1)));
        for (String key : deletedKeys) {
            if (existingKeys.remove(key)) {
                operations.add(Op.delete(getPath(key), -1));
            }
        }
        client.multi(operations);
    }

    private static String getPath(String key) {
        return METADATA_PATH + "/" + key;
    }
}
