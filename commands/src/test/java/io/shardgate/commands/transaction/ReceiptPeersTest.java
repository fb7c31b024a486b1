package io.shardgate.commands.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowTables;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.CommitDecision;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReceiptPeersTest {
    private static final String OWN_KEY = "{ann}:item";

    @Test
    void peersOmitTheOwnKey() {
        assertThat(listPeerKeys(OWN_KEY, "{bob}:item")).containsExactly("{bob}:item");
    }

    /** Only participants in different pools have one slot number. */
    @Test
    void peersIncludeAParticipantWithTheSameSlotNumber() {
        assertThat(listPeerKeys(OWN_KEY, "{ann}:other", "{bob}:item")).contains("{ann}:other", "{bob}:item");
    }

    private static List<String> listPeerKeys(String... participantKeys) {
        byte[] decision = new CommitDecision(
                        "{bank}".getBytes(UTF_8),
                        Stream.of(participantKeys)
                                .map(key -> new CommitDecision.Participant(key.getBytes(UTF_8), 1))
                                .toList())
                .encodeValue();
        RowChange receipt = new RowChange(
                RowChange.Kind.PUT_UNCACHED,
                ByteBuffer.allocate(1 + Long.BYTES)
                        .put(RowTables.RECEIPTS)
                        .putLong(Slots.computeSlot(OWN_KEY.getBytes(UTF_8)))
                        .array(),
                ByteBuffer.allocate(1 + decision.length)
                        .put((byte) 'W')
                        .put(decision)
                        .array());
        return Receipts.listPeerKeys(List.of(receipt)).stream()
                .map(key -> new String(key, UTF_8))
                .toList();
    }
}
