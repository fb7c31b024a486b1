package io.shardgate.storage.request;

import io.shardgate.core.message.DataMessage.RefusalReason;

/** What a node does next with a request. */
sealed interface Decision {
    Decision EXECUTE = new Execute();
    Decision CONFIRM = new Confirm();

    record Execute() implements Decision {}

    /** The request needs a read index first. */
    record Confirm() implements Decision {}

    /** The request waits briefly for a change, and is refused for {@code reason} without one. */
    record Hold(RefusalReason reason) implements Decision {}

    record Refuse(RefusalReason reason) implements Decision {}
}
