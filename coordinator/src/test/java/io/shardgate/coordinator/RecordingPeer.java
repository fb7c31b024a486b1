package io.shardgate.coordinator;

import io.shardgate.core.message.Message;
import io.shardgate.core.runtime.Peer;
import java.util.ArrayList;
import java.util.List;

/** A connection that keeps what the coordinator sends on it. */
public class RecordingPeer implements Peer {
    final List<Message> messages = new ArrayList<>();

    <T> List<T> listMessages(Class<T> type) {
        return messages.stream().filter(type::isInstance).map(type::cast).toList();
    }

    @Override
    public void sendMessage(Message message) {
        messages.add(message);
    }

    @Override
    public boolean isWritable() {
        return true;
    }
}
