package io.shardgate.core.migration;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.netty.buffer.ByteBuf;
import io.shardgate.core.codec.Varints;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/** A type of format 1, which had no tags: a record was its components in order, and an integer a zigzag varint. */
interface Format1Type {
    Format1Type BOOLEAN = (input, tag, output) -> output.writeBool(tag, input.readBoolean());
    Format1Type INTEGER = (input, tag, output) -> output.writeSInt64(tag, Varints.readLong(input));
    /** A length and the bytes. Text is UTF-8. */
    Format1Type BYTES = (input, tag, output) -> output.writeByteArray(tag, Varints.readBytes(input));

    /** Reads one value, and writes it as the field {@code tag} of format 2. */
    void convertValue(ByteBuf input, int tag, CodedOutputStream output) throws IOException;

    /** A presence byte, and the value unless that is 0. */
    static Format1Type defineNullable(Format1Type type) {
        return (input, tag, output) -> {
            if (input.readBoolean()) {
                type.convertValue(input, tag, output);
            }
        };
    }

    /** A count and the elements. */
    static Format1Type defineList(Format1Type elementType) {
        return (input, tag, output) -> {
            for (int count = Varints.readCount(input); count > 0; count--) {
                elementType.convertValue(input, tag, output);
            }
        };
    }

    /** One byte with the ordinal. */
    static Format1Type defineEnum(int... tagsByOrdinal) {
        return (input, tag, output) -> output.writeEnum(tag, tagsByOrdinal[input.readUnsignedByte()]);
    }

    /** A value that format 2 does not store. */
    static Format1Type dropValue(Format1Type type) {
        return (input, tag, _) ->
                type.convertValue(input, tag, CodedOutputStream.newInstance(OutputStream.nullOutputStream(), 0));
    }

    /** The position of each component, from 1, becomes its tag. */
    static RecordType defineRecord(Format1Type... components) {
        return new RecordType(List.of(components));
    }

    record RecordType(List<Format1Type> components) implements Format1Type {
        @Override
        public void convertValue(ByteBuf input, int tag, CodedOutputStream output) throws IOException {
            output.writeTag(tag, WireFormat.WIRETYPE_START_GROUP);
            convertComponents(input, output);
            output.writeTag(tag, WireFormat.WIRETYPE_END_GROUP);
        }

        void convertComponents(ByteBuf input, CodedOutputStream output) throws IOException {
            for (int i = 0; i < components.size(); i++) {
                components.get(i).convertValue(input, i + 1, output);
            }
        }

        /** Returns the type of a field in which format 2 has this record's first component instead of the record. */
        Format1Type keepFirstComponent() {
            Format1Type others = dropValue(new RecordType(components.subList(1, components.size())));
            return (input, tag, output) -> {
                components.getFirst().convertValue(input, tag, output);
                others.convertValue(input, tag, output);
            };
        }
    }
}
