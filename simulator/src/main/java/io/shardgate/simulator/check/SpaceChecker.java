package io.shardgate.simulator.check;

import io.shardgate.core.message.DataMessage;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.NetworkObserver;
import java.util.HashSet;
import java.util.Set;

/** Checks that only a group in which a volume has been limited refuses a write for lack of space. */
final class SpaceChecker implements NetworkObserver {

    private final Set<Integer> limitedGroupIds = new HashSet<>();

    @Override
    public void handleSend(Envelope envelope) {
        if (!(envelope.sender() instanceof StorageHost host) || limitedGroupIds.contains(host.getGroupId())) {
            return;
        }
        if (host.hasHadVolumeLimit()) {
            limitedGroupIds.add(host.getGroupId());
        } else if (envelope.message() instanceof DataMessage.DataRefusal refusal
                && refusal.reason() == DataMessage.RefusalReason.NO_SPACE) {
            throw new InvariantViolation("NoSpaceOnlyOnFullVolumes", host + " sent " + refusal);
        }
    }
}
