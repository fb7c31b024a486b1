package io.shardgate.coordinator.zookeeper;

import io.shardgate.coordinator.metadata.MetadataEpoch;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.codec.RecordCodec;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Stat;

/**
 * One elected coordinator's access to the metadata. Every write is a transaction that also checks the coordinator's
 * election node, and that the store's last write is this session's own. The metadata's parent node holds the {@link MetadataEpoch},
 * which an election of release 0.2.0 erases.
 * No operation is retried: after any exception the session must be discarded.
 */
final class FencedSession {
    static final String METADATA_PATH = "/shardgate/metadata";
    private static final String WRITER_PATH = "/shardgate/writer";
    static final RecordCodec<MetadataEpoch> EPOCH_CODEC = new RecordCodec<>(MetadataEpoch.class);

    /** Keeps a reply below ZooKeeper's limit of 1 MB. */
    private static final int KEYS_PER_READ = 200;

    private final ZooKeeper client;
    private final List<ACL> acl;
    private final List<Op> fenceChecks;
    private final long metadataId;
    private final Set<String> existingKeys = new HashSet<>();

    private MetadataEpoch storedEpoch;
    private int version;

    FencedSession(ZooKeeper client, List<ACL> acl, String electionPath) throws KeeperException, InterruptedException {
        this.client = client;
        this.acl = acl;
        for (String path : List.of(METADATA_PATH, WRITER_PATH)) {
            if (client.exists(path, false) == null) {
                client.create(path, new byte[0], acl, CreateMode.PERSISTENT);
            }
        }
        Stat parent = new Stat();
        byte[] encodedEpoch = client.getData(METADATA_PATH, false, parent);
        // A store that has lost writes can reach a version again, but then has another session's node.
        String sessionPath = WRITER_PATH + "/" + UUID.randomUUID();
        Op electionCheck = Op.check(electionPath, -1);
        List<Op> operations = new ArrayList<>(List.of(
                electionCheck,
                Op.setData(METADATA_PATH, encodedEpoch, parent.getVersion()),
                Op.create(sessionPath, new byte[0], acl, CreateMode.PERSISTENT)));
        client.getChildren(WRITER_PATH, false).forEach(name -> operations.add(Op.delete(WRITER_PATH + "/" + name, -1)));
        client.multi(operations);
        this.storedEpoch = EPOCH_CODEC.decodeRecord(encodedEpoch);
        this.version = parent.getVersion() + 1;
        this.metadataId = parent.getCtime();
        this.fenceChecks = List.of(electionCheck, Op.check(sessionPath, -1));
    }

    MetadataEpoch getStoredEpoch() {
        return storedEpoch;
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

    /** A write without entries still passes through the quorum, which makes it a linearizable read. */
    void writeEntries(Map<String, byte[]> updates, List<String> deletedKeys)
            throws KeeperException, InterruptedException {
        writeEntries(updates, deletedKeys, storedEpoch);
    }

    /** Stores {@code epoch}, to which all later writes belong. */
    void writeEpoch(MetadataEpoch epoch) throws KeeperException, InterruptedException {
        if (!epoch.equals(storedEpoch)) {
            writeEntries(Map.of(), List.of(), epoch);
        }
    }

    void writeEntries(Map<String, byte[]> updates, List<String> deletedKeys, MetadataEpoch epoch)
            throws KeeperException, InterruptedException {
        byte[] encodedEpoch = EPOCH_CODEC.encodeRecord(epoch, FormatLevels.WRITE_WITNESSES);
        List<Op> operations = new ArrayList<>(fenceChecks);
        operations.addFirst(Op.setData(METADATA_PATH, encodedEpoch, version));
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
        version++;
        storedEpoch = epoch;
    }

    private static String getPath(String key) {
        return METADATA_PATH + "/" + key;
    }
}
