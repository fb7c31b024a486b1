package io.shardgate.core.codec;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Encodes a value of a sealed interface as a message with one field, whose tag identifies the record. */
final class VariantCodec implements ValueCodec {
    private record Variant(int tag, int level, ValueCodec codec) {}

    private final Class<?> type;
    private final Map<Class<?>, Variant> variantsByClass = new HashMap<>();
    private final TagTable<Variant> variantsByTag = new TagTable<>();

    VariantCodec(Class<?> type) {
        this.type = type;
        addVariants(type);
    }

    private void addVariants(Class<?> subtype) {
        if (subtype.isSealed()) {
            List.of(subtype.getPermittedSubclasses()).forEach(this::addVariants);
        } else if (!variantsByClass.containsKey(subtype)) {
            Tag tag = TagTable.getTag(subtype);
            Variant variant = new Variant(tag.value(), tag.level(), ValueCodecs.createCodec(subtype));
            variantsByClass.put(subtype, variant);
            variantsByTag.addValue(subtype, variant);
        }
    }

    @Override
    public int getWireType() {
        return WireFormat.WIRETYPE_START_GROUP;
    }

    @Override
    public void writeValue(CodedOutputStream output, Object value, int formatLevel) throws IOException {
        Variant variant = requireNonNull(variantsByClass.get(value.getClass()));
        TagTable.checkLevel(value.getClass(), variant.level(), formatLevel);
        variant.codec().writeField(output, variant.tag(), value, formatLevel);
    }

    @Override
    public Object readValue(CodedInputStream input) throws IOException {
        int key = input.readTag();
        int tag = WireFormat.getTagFieldNumber(key);
        Variant variant = variantsByTag.findValue(tag);
        if (WireFormat.getTagWireType(key) != WireFormat.WIRETYPE_START_GROUP) {
            throw new IOException("key=" + key + " starts no " + type.getSimpleName());
        } else if (variant == null) {
            // Skipping the record distinguishes one of a later release from malformed input.
            input.skipField(key);
            throw new UnknownTagException(type, tag);
        }
        Object value = variant.codec().readField(input, key);
        if (!ValueCodecs.isEndOfMessage(input.readTag())) {
            throw new IOException("a second field follows tag=" + tag + " of " + type.getSimpleName());
        }
        return value;
    }
}
