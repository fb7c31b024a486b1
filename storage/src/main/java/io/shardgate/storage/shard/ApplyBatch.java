package io.shardgate.storage.shard;

import io.shardgate.core.row.RowChange;
import java.util.List;

/** The changes of consecutive committed writes of one shard, in order, that are applied to its store together. */
record ApplyBatch(List<RowChange> changes, int writeCount, long sizeBytes, long lastSequence) {}
