package io.shardgate.storage.backup;

import io.shardgate.backup.store.ObjectStore;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.state.MemberData;
import java.util.function.LongConsumer;

/** What the uploads of one member share. */
record UploadContext(
        NodeContext node,
        MemberData data,
        ObjectStore.Factory stores,
        CommitTimes commitTimes,
        LongConsumer byteCounter) {}
