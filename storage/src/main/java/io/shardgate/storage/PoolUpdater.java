package io.shardgate.storage;

import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.ControlMessage.PoolNotice;
import io.shardgate.core.topology.PoolCatalog;
import io.shardgate.storage.log.ControlEntry;
import io.shardgate.storage.replication.Primary;
import io.shardgate.storage.replication.RoleManager;
import io.shardgate.storage.state.MemberData;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the coordinator's changes of the pool catalog, and creates the stores of a proposed pool in the background. The entry that
 * creates the pool's shards then finds them, and delays no commit.
 */
final class PoolUpdater {
    private static final Logger LOGGER = LoggerFactory.getLogger(PoolUpdater.class);

    private final MemberData data;
    private final RoleManager roles;
    private @Nullable PoolNotice appendedNotice;
    private boolean isCreatingStore;

    PoolUpdater(MemberData data, RoleManager roles) {
        this.data = data;
        this.roles = roles;
    }

    /** The coordinator repeats a notice that has no effect. One from before a rebuild of the metadata has none. */
    void handleNotice(PoolNotice notice) {
        Primary primary = roles.findServingPrimary();
        PoolCatalog pools = data.state().getPools();
        if (primary == null
                || notice.term() != data.member().getTerm()
                || (notice.listVersion() != 0
                        && notice.listVersion() < data.member().getMinListVersion())
                || notice.equals(appendedNotice)
                || !pools.isCompatibleWith(notice.pools())
                || pools.mergeWith(notice.pools()).equals(pools)
                || (pools.isProposalAcceptedBy(notice.pools())
                        && findMissingStore().isPresent())) {
            return;
        }
        LOGGER.info("Logging {}", notice.pools());
        appendedNotice = notice;
        primary.appendControlEntry(new ControlEntry.PoolChange(notice.pools()));
    }

    /** Creates one store at a time, so that other maintenance work runs in between. */
    void createProposedStores() {
        if (isCreatingStore || data.compactor().isSuspended()) {
            return;
        }
        findMissingStore().filter(storeId -> !data.replicas().isBusy(storeId)).ifPresent(storeId -> {
            isCreatingStore = true;
            data.replicas().createReplica(storeId, () -> {
                isCreatingStore = false;
                data.state().resumeCommit();
                if (data.replicas().findReplica(storeId) != null) {
                    createProposedStores();
                }
            });
        });
    }

    private Optional<StoreId> findMissingStore() {
        return data.state().getPools().listProposedShardIds(data.member().getGroupId()).stream()
                .filter(shardId -> data.state().findShard(shardId) == null)
                .map(shardId -> new StoreId(shardId, 0))
                .filter(storeId -> data.replicas().findReplica(storeId) == null)
                .findFirst();
    }
}
