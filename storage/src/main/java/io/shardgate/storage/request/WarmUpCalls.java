package io.shardgate.storage.request;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.shardgate.commands.keyspace.RowKeys;
import io.shardgate.core.message.DataMessage;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.Message;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowTables;
import io.shardgate.core.runtime.Peer;
import io.shardgate.protocol.RequestIds;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.storage.request.write.WriteCall;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Writes without a router. They are executed, so that their code is compiled and their rows are cached, but never logged. */
final class WarmUpCalls {
    /** Each of the first tasks of the read lane starts one of its threads. */
    private static final int CALL_COUNT = 8;

    private static final int MAX_KEY_COUNT = 2;
    private static final List<String> STEP_TEMPLATES =
            List.of("5 REQUIRE key field GE 0 4 HINCRBY key field 1", "4 HSET key field 1", "3 HDEL key field");

    private static final Peer NO_ROUTER = new Peer() {
        @Override
        public void sendMessage(Message message) {}

        @Override
        public boolean isWritable() {
            return true;
        }
    };

    private WarmUpCalls() {}

    static List<WriteCall> createWrites(int shardId) {
        byte[] name = "warm-up".getBytes(US_ASCII);
        byte[][] arguments = {"INCR".getBytes(US_ASCII), name};
        return Stream.generate(() -> createCall(shardId, name, arguments))
                .limit(CALL_COUNT)
                .toList();
    }

    /** Returns a transaction on the first keys that {@code write} has changed, with a request ID of {@code timeMillis}. */
    static WriteCall createSimilarWrite(ShardWrite write, long timeMillis) {
        List<byte[]> arguments = new ArrayList<>(List.of("TXN".getBytes(US_ASCII)));
        String template = STEP_TEMPLATES.get(Math.floorMod(write.sequence(), STEP_TEMPLATES.size()));
        List<byte[]> keys = write.changes().stream()
                .filter(change -> change.key()[0] == RowTables.HEADS && change.kind() != RowChange.Kind.DISCARD_RANGE)
                .limit(MAX_KEY_COUNT)
                .map(change -> RowKeys.copyKeyName(change.key()))
                .toList();
        for (byte[] key : keys) {
            for (String word : template.split(" ", -1)) {
                arguments.add(
                        switch (word) {
                            case "key" -> key;
                            case "field" -> Long.toString(write.sequence()).getBytes(US_ASCII);
                            default -> word.getBytes(US_ASCII);
                        });
            }
        }
        // Request IDs need only be distinct. The generator discards the low bits.
        byte[] requestId = RequestIds.generateUuidV7(timeMillis, () -> write.sequence() << Byte.SIZE);
        return keys.isEmpty()
                ? createWrites(write.shardId()).getFirst()
                : createCall(write.shardId(), requestId, arguments.toArray(byte[][]::new));
    }

    private static WriteCall createCall(int shardId, byte[] requestId, byte[][] arguments) {
        return new WriteCall(
                NO_ROUTER, new DataRequest(0, 0, shardId, 0, 0, DataMessage.NO_SEQUENCE, false, requestId, arguments));
    }
}
