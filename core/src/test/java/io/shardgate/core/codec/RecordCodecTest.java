package io.shardgate.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordCodecTest {
    sealed interface Value {}

    enum Unit {
        @Tag(7)
        DAYS,
        @Tag(value = 2, level = 3)
        WEEKS
    }

    @Tag(1)
    record Empty() implements Value {}

    @Tag(2)
    record Numbers(
            @Tag(1) int small, @Tag(2) long large, @Tag(3) double fraction) implements Value {}

    @Tag(3)
    record Composite(
            @Tag(1) String text,
            @Tag(2) Unit unit,
            @Tag(3) byte @Nullable [] bytes,
            @Tag(4) byte[][] arrays,
            @Tag(5) @Nullable List<Numbers> elements)
            implements Value {}

    @Tag(value = 4, level = 3)
    record LaterValue() implements Value {}

    record LaterNumbers(
            @Tag(9) String note,
            @Tag(2) long renamed,
            @Tag(1) int small,
            @Tag(8) @Nullable Numbers nested,
            @Tag(value = 4, level = 3) long deadline) {}

    record Unsupported(@Tag(1) Object value) {}

    record Untagged(int value) {}

    record DuplicateTags(@Tag(1) int first, @Tag(1) int second) {}

    private static final RecordCodec<Value> CODEC = new RecordCodec<>(Value.class);
    private static final Composite COMPOSITE = new Composite(
            "päev \uD83D\uDDE1", Unit.DAYS, new byte[] {0, -1}, new byte[][] {{}, {7}}, List.of(new Numbers(1, 2, 3)));

    @ParameterizedTest
    @ValueSource(longs = {0, -1, 63, 64, -65, Integer.MIN_VALUE, Integer.MAX_VALUE, Long.MIN_VALUE, Long.MAX_VALUE})
    void preservesNumbers(long value) {
        Numbers numbers = new Numbers((int) value, value, value / 3.0);
        assertThat(CODEC.decodeRecord(CODEC.encodeRecord(numbers))).isEqualTo(numbers);
    }

    @Test
    void preservesPresentAbsentAndEmptyComponents() {
        for (Value value : List.of(
                COMPOSITE,
                new Composite("", Unit.DAYS, null, new byte[0][], null),
                new Composite("", Unit.DAYS, new byte[0], new byte[0][], List.of()),
                new Empty())) {
            assertThat(CODEC.decodeRecord(CODEC.encodeRecord(value)))
                    .hasSameClassAs(value)
                    .usingRecursiveComparison()
                    .isEqualTo(value);
        }
    }

    @Test
    void keepsStoredFormat() {
        assertThat(HexFormat.of().formatHex(CODEC.encodeRecord(new Numbers(-1, 300, 1))))
                .isEqualTo("13" + "0801" + "10d804" + "19000000000000f03f" + "14");
    }

    @Test
    void skipsUnknownFieldsAndDefaultsAbsentOnes() {
        RecordCodec<Numbers> earlier = new RecordCodec<>(Numbers.class);
        RecordCodec<LaterNumbers> later = new RecordCodec<>(LaterNumbers.class);

        assertThat(earlier.decodeRecord(later.encodeRecord(new LaterNumbers("new", 2, 1, new Numbers(7, 8, 9), 0))))
                .isEqualTo(new Numbers(1, 2, 0));
        assertThat(later.decodeRecord(earlier.encodeRecord(new Numbers(1, 2, 3))))
                .isEqualTo(new LaterNumbers("", 2, 1, null, 0));
    }

    @Test
    void refusesRecordConstantAndComponentBelowTheirLevel() {
        checkNeedsLevel3(CODEC, new LaterValue(), "LaterValue");
        checkNeedsLevel3(CODEC, new Composite("", Unit.WEEKS, null, new byte[0][], null), "WEEKS");
        checkNeedsLevel3(
                new RecordCodec<>(LaterNumbers.class), new LaterNumbers("", 0, 0, null, 5), "LaterNumbers.deadline");
    }

    private static <T> void checkNeedsLevel3(RecordCodec<T> codec, T value, String name) {
        assertThatThrownBy(() -> codec.encodeRecord(value, 2)).hasMessageContaining(name + " needs formatLevel=3");
        assertThat(codec.decodeRecord(codec.encodeRecord(value, 3)))
                .usingRecursiveComparison()
                .isEqualTo(value);
    }

    @Test
    void refusesAbsentEnumAndWrongWireType() {
        assertThatThrownBy(() -> CODEC.decodeRecord(HexFormat.of().parseHex("1b1c")))
                .hasMessageContaining("Composite.unit is absent");
        assertThatThrownBy(() -> CODEC.decodeRecord(HexFormat.of().parseHex("130a0014")))
                .hasMessageContaining("tag=1 has wireType=2");
    }

    @Test
    void refusesMissingAndDuplicateTags() {
        assertThatThrownBy(() -> new RecordCodec<>(Untagged.class)).hasMessageContaining("needs a positive @Tag");
        assertThatThrownBy(() -> new RecordCodec<>(DuplicateTags.class)).hasMessageContaining("is not unique");
    }

    @Test
    void refusesEveryTruncation() {
        byte[] encoded = CODEC.encodeRecord(COMPOSITE);
        for (int length = 0; length < encoded.length; length++) {
            byte[] prefix = Arrays.copyOf(encoded, length);
            assertThatThrownBy(() -> CODEC.decodeRecord(prefix))
                    .isInstanceOfAny(IllegalArgumentException.class, IndexOutOfBoundsException.class);
        }
    }

    @Test
    void refusesUnknownTagAndUnsupportedType() {
        assertThatThrownBy(() -> CODEC.decodeRecord(HexFormat.of().parseHex("4b4c")))
                .isInstanceOf(UnknownTagException.class)
                .hasMessageContaining("tag=9 names no Value");
        assertThatThrownBy(() -> CODEC.decodeRecord(HexFormat.of().parseHex("1b10091c")))
                .isInstanceOf(UnknownTagException.class)
                .hasMessageContaining("tag=9 names no Unit");
        assertThatThrownBy(() -> new RecordCodec<>(Unsupported.class)).hasMessageContaining("java.lang.Object");
    }
}
