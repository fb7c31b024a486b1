package io.shardgate.core.message;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.topology.LinkFaults;

/** Messages between a process with fault injection and the coordinators, on connections that no link fault affects. */
public sealed interface FaultMessage extends Message {
    /** The faults that the process applies. Sent to every coordinator periodically, and after a change. */
    @Tag(300)
    record LinkFaultReport(@Tag(1) String nodeId, @Tag(2) LinkFaults faults) implements FaultMessage {}

    /** From the elected coordinator. The process ignores a version below its own. */
    @Tag(301)
    record LinkFaultUpdate(@Tag(1) LinkFaults faults) implements FaultMessage {}
}
