package io.shardgate.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.core.codec.RecordCodec;
import io.shardgate.core.codec.Tag;
import io.shardgate.core.file.DurableFiles;
import io.shardgate.core.file.FileEnvelope;
import io.shardgate.core.migration.Format1Migration;
import io.shardgate.disk.file.StateFiles;
import io.shardgate.storage.log.ControlEntry;
import io.shardgate.storage.state.GroupSnapshot;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Converts the records that release 0.1.0 encoded, and decodes them as the current ones. */
class Format1RecordsTest {
    /** The paths of the move measurements, which format 2 does not store. */
    private static final Map<String, String> DROPPED_PATHS_BY_RECORD = Map.of(
            "GroupSnapshot", "/5\\[.]/11/[3-9]\\b.*",
            "MoveOutAbort", "/3/[3-9]\\b.*",
            "Handoff", "/1/([2-9]|10)\\b.*",
            "MoveOutEnd", "/1/([2-9]|10)\\b.*",
            "MoveRecord", "/1/[5-8]=.*");

    record Sample(String rootName, String recordName, byte[] bytes, List<String> values) {
        @Override
        public String toString() {
            return recordName;
        }
    }

    static List<Sample> listSamples() throws IOException {
        return Files.readAllLines(Path.of("../fixtures/format-1/records.txt")).stream()
                .map(line -> line.split(";", -1))
                .map(columns -> new Sample(
                        columns[0],
                        columns[1],
                        HexFormat.of().parseHex(columns[2]),
                        columns[3].isEmpty() ? List.of() : List.of(columns[3].split(" ", -1))))
                .toList();
    }

    @ParameterizedTest
    @MethodSource("listSamples")
    void keepsEachValueUnderTheTagOfItsPosition(Sample sample) throws ReflectiveOperationException {
        boolean holdsOnlyPlan = Set.of("Handoff", "MoveOutEnd").contains(sample.recordName());
        List<String> expected = sample.values().stream()
                .filter(value -> !value.matches(DROPPED_PATHS_BY_RECORD.getOrDefault(sample.recordName(), "")))
                .map(value -> holdsOnlyPlan ? value.replaceFirst("^/1/1/", "/1/") : value)
                .map(value -> value.replaceFirst("=(COPYING|CATCHING_UP|SWITCHING)$", "=RUNNING"))
                .toList();

        Object decoded = decodeSample(sample.rootName(), sample.bytes());

        assertThat(decoded.getClass().getSimpleName()).isEqualTo(sample.recordName());
        assertThat(listValues("", decoded)).containsAll(expected);
    }

    @ParameterizedTest
    @MethodSource("listSamples")
    void refusesTruncatedAndExtendedRecord(Sample sample) {
        for (int length : List.of(0, sample.bytes().length / 2, sample.bytes().length - 1, sample.bytes().length + 1)) {
            assertThatThrownBy(() -> decodeSample(sample.rootName(), Arrays.copyOf(sample.bytes(), length)))
                    .isInstanceOf(IllegalArgumentException.class)
                    .hasMessageContaining("is not valid in format 1");
        }
    }

    @ParameterizedTest
    @CsvSource({"02837d847d,tag=2000 names no ControlEntry", "031314,formatVersion=3"})
    void refusesLogEntryOfLaterRelease(String payload, String expectedMessage) {
        assertThatThrownBy(() -> ControlEntry.decodePayload(HexFormat.of().parseHex(payload)))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(expectedMessage);
    }

    /** An interruption leaves the original file and any prefix of the temporary one, or else the converted file. */
    @ParameterizedTest
    @CsvSource({"Saved,member", "GroupSnapshot,group"})
    void convertsStateFileAfterInterruptionAtEveryByte(String rootName, String fileName, @TempDir Path directory)
            throws IOException {
        FileEnvelope releasedEnvelope = new FileEnvelope(0x53475354, 1);
        byte[] original = listSamples().stream()
                .filter(sample -> sample.rootName().equals(rootName))
                .findFirst()
                .orElseThrow()
                .bytes();
        byte[] expected = Format1Migration.convertStateFile(fileName, original);
        byte[] convertedFile = new FileEnvelope(0x53475354, 2).encodeContent(expected);
        Path file = directory.resolve(fileName);
        for (int length = 0; length <= convertedFile.length; length++) {
            Files.write(file, releasedEnvelope.encodeContent(original));
            Files.write(directory.resolve("." + fileName + ".tmp"), Arrays.copyOf(convertedFile, length));

            assertThat(new StateFiles(directory, _ -> {}).readFile(fileName)).isEqualTo(expected);

            assertThat(DurableFiles.listDirectory(directory)).containsExactly(file);
        }
        assertThat(new StateFiles(directory, _ -> {}).readFile(fileName)).isEqualTo(expected);
        assertThatThrownBy(() -> releasedEnvelope.readFile(file))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("has formatVersion=2");
    }

    private static Object decodeSample(String rootName, byte[] bytes) throws ClassNotFoundException {
        return switch (rootName) {
            case "Saved" ->
                new RecordCodec<>(Class.forName("io.shardgate.storage.state.LocalMember$Saved"))
                        .decodeRecord(Format1Migration.convertStateFile("member", bytes));
            case "GroupSnapshot" -> GroupSnapshot.decodeSnapshot(Format1Migration.convertStateFile("group", bytes), 2);
            case "ControlEntry" ->
                ControlEntry.decodePayload(ByteBuffer.allocate(1 + bytes.length)
                        .put((byte) 1)
                        .put(bytes)
                        .array());
            default ->
                new RecordCodec<>(Class.forName("io.shardgate.coordinator.metadata.StoredMetadata$Entry"))
                        .decodeRecord(Format1Migration.convertMetadata("key", bytes));
        };
    }

    /** Lists each value with its path of tags. */
    private static List<String> listValues(String path, Object value) throws ReflectiveOperationException {
        List<String> values = new ArrayList<>();
        if (value instanceof List<?> elements) {
            for (int index = 0; index < elements.size(); index++) {
                values.addAll(listValues(path + "[" + index + "]", elements.get(index)));
            }
        } else if (value instanceof Record) {
            for (RecordComponent component : value.getClass().getRecordComponents()) {
                component.getAccessor().setAccessible(true);
                values.addAll(listValues(
                        path + "/" + component.getAnnotation(Tag.class).value(),
                        component.getAccessor().invoke(value)));
            }
        } else {
            values.add(
                    path + "=" + (value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : value));
        }
        return values;
    }
}
