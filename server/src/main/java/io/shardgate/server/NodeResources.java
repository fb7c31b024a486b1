package io.shardgate.server;

import io.shardgate.storage.runtime.ProcessShare;
import io.shardgate.transport.SharedWorkers;
import java.util.List;

/** What the members of a storage process share beside their volume. They share no log and no socket. */
record NodeResources(SharedWorkers workers, StorageWatchdog watchdog, List<ProcessShare> shares) {}
