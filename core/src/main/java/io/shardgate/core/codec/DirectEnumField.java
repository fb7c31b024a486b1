package io.shardgate.core.codec;

import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** Like {@link DirectFields}, for the constants of one enum. */
public final class DirectEnumField<E extends Enum<E>> {
    private final Class<E> type;
    private final EnumCodec codec;

    public DirectEnumField(Class<E> type) {
        this.type = type;
        this.codec = new EnumCodec(type);
    }

    public void writeConstant(ByteBuf output, int tag, E constant) {
        DirectFields.writeKeyAndVarint(
                output,
                DirectFields.createKey(tag, WIRETYPE_VARINT),
                codec.getTag(constant).value());
    }

    /** Returns null if the field is not the next one, or if its constant is unknown. */
    public @Nullable E readConstant(ByteBuf input, int tag) {
        return type.cast(codec.findConstant(
                (int) DirectFields.readKeyAndVarint(input, DirectFields.createKey(tag, WIRETYPE_VARINT), 0)));
    }
}
