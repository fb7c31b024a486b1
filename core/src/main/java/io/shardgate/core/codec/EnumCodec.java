package io.shardgate.core.codec;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encodes an enum constant as its tag. */
final class EnumCodec implements ValueCodec {
    private final Class<?> type;
    private final TagTable<Object> constants = new TagTable<>();
    private final Map<Object, Tag> tagsByConstant = new HashMap<>();

    EnumCodec(Class<?> type) {
        this.type = type;
        for (Object constant : type.getEnumConstants()) {
            try {
                Field declaration = type.getField(((Enum<?>) constant).name());
                constants.addValue(declaration, constant);
                tagsByConstant.put(constant, TagTable.getTag(declaration));
            } catch (NoSuchFieldException e) {
                throw new IllegalArgumentException("constant=" + constant + " is not accessible", e);
            }
        }
    }

    Tag getTag(Object constant) {
        return requireNonNull(tagsByConstant.get(constant));
    }

    @Nullable
    Object findConstant(int tag) {
        return constants.findValue(tag);
    }

    @Override
    public int getWireType() {
        return WireFormat.WIRETYPE_VARINT;
    }

    @Override
    public void writeValue(CodedOutputStream output, Object value, int formatLevel) throws IOException {
        Tag tag = getTag(value);
        TagTable.checkLevel(value, tag.level(), formatLevel);
        output.writeEnumNoTag(tag.value());
    }

    @Override
    public Object readValue(CodedInputStream input) throws IOException {
        int tag = input.readEnum();
        Object constant = findConstant(tag);
        if (constant == null) {
            throw new UnknownTagException(type, tag);
        }
        return constant;
    }
}
