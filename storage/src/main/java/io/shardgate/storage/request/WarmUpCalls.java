package io.shardgate.storage.request;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.shardgate.core.message.DataMessage;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.Message;
import io.shardgate.core.runtime.Peer;
import java.util.List;
import java.util.stream.Stream;

/** Writes without a router, whose rows are only fetched. */
final class WarmUpCalls {
    /** Each of the first tasks of the read lane starts one of its threads. */
    private static final int CALL_COUNT = 8;

    private static final Peer NO_ROUTER = new Peer() {
        @Override
        public void sendMessage(Message message) {}

        @Override
        public boolean isWritable() {
            return true;
        }
    };

    private WarmUpCalls() {}

    static List<StorageRequest> createWrites(int shardId) {
        byte[] name = "warm-up".getBytes(US_ASCII);
        byte[][] arguments = {"INCR".getBytes(US_ASCII), name};
        DataRequest request = new DataRequest(0, 0, shardId, 0, 0, DataMessage.NO_SEQUENCE, false, name, arguments);
        return Stream.generate(() -> new StorageRequest(NO_ROUTER, request))
                .limit(CALL_COUNT)
                .toList();
    }
}
