package io.shardgate.coordinator.placement;

import io.shardgate.coordinator.runtime.AdminCommandException;
import io.shardgate.core.admin.AdminCommand.ReplaceNode;
import io.shardgate.core.admin.AdminResult;

/** Executes {@code node replace} with all its checks. */
@FunctionalInterface
public interface NodeReplacer {
    AdminResult replaceNode(long requestId, ReplaceNode command) throws AdminCommandException;
}
