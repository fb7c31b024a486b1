package io.shardgate.storage.request.stall;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.Message;
import io.shardgate.core.runtime.Peer;
import io.shardgate.storage.request.call.StorageRequest;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LateErasureTest {
    private final TransitGuard guard = new TransitGuard();
    private final Peer router = new Peer() {
        @Override
        public void sendMessage(Message message) {}

        @Override
        public boolean isWritable() {
            return true;
        }
    };
    private long callId;

    @ParameterizedTest
    @CsvSource({
        "SET {t}:k old, ERASETAG t, false",
        "ERASETAG t, SET {t}:k new, false",
        "SET {t}:k old, ERASETAG u, true",
        "SET {t}:k old, SET {t}:other new, true"
    })
    void erasureConflictsWithEveryWriteOfItsTag(String lateWrite, String newerWrite, boolean isResendAdmitted) {
        assertThat(admitWrite(lateWrite, true)).isFalse();
        assertThat(admitWrite(newerWrite, false)).isTrue();
        assertThat(admitWrite(lateWrite, true)).isEqualTo(isResendAdmitted);
    }

    private boolean admitWrite(String command, boolean isPlainWrite) {
        byte[][] arguments =
                Stream.of(command.split(" ")).map(word -> word.getBytes(UTF_8)).toArray(byte[][]::new);
        StorageRequest call = new StorageRequest(
                router,
                new DataRequest(
                        ++callId,
                        1,
                        0,
                        1,
                        1,
                        -1,
                        false,
                        command.getBytes(UTF_8),
                        arguments,
                        -1,
                        1,
                        isPlainWrite,
                        0,
                        0));
        // The round trip of a resend takes longer than a stall.
        call.recordArrival(Duration.ofSeconds(callId).toNanos());
        return guard.admitWrite(call);
    }
}
