package io.shardgate.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.DataMessage.RoutingHints;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestPathCodecsTest {
    @Test
    void encodeAndDecodeAsTheReflectiveCodecDoes() {
        List<Object> values = List.of(
                new DataRequest(1, 2, 3, 4, 5, -1, true, null, new byte[][] {{6}, {}}),
                new DataRequest(1, 2, 3, 4, 5, 300, false, new byte[] {7, 8}, new byte[][] {{9}}, 400, 500),
                new DataReply(1, new byte[] {2}, 3, true, new RoutingHints(4, 5, 6, false, 7, -1)),
                new LogEntry(1, new byte[] {2, 3}));
        for (Object value : values) {
            ValueCodec directCodec = RequestPathCodecs.CODECS.get(value.getClass());
            ByteBuf expected = Unpooled.buffer();
            new ComponentsCodec(value.getClass()).writeValue(expected, value);
            ByteBuf actual = Unpooled.buffer();
            directCodec.writeValue(actual, value);

            assertThat(actual).isEqualTo(expected);
            assertThat(directCodec.readValue(actual)).usingRecursiveComparison().isEqualTo(value);
        }
    }
}
